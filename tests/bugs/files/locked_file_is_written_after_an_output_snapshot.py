# Bug K54: fixed.
"""Another process writes to five actors' locked files, and their restores undid that. Each has died in a call. One has
threads, one had lent its file in that call, one's file is replaced, and one's has no extended attributes. The writes
should stay. A sixth, whose file nobody else has touched, should come back."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row, survives_an_output_snapshot
from tools.stalling import kill_stalled


class Stalling(Table):
    def lend(self):
        self.library.flock(self.file, fcntl.LOCK_UN)
        self.library.symlink(b"lent", self.path + b".lent")
        while self.library.access(self.path + b".returned", os.F_OK):
            self.library.usleep(1000)
        self.library.flock(self.file, fcntl.LOCK_EX)
        return self.insert(stalls=True)


def main():
    os.mkdir(bare := f"{DIR}-bare")
    subprocess.run(["mount", "-t", "ramfs", "none", bare], check=True)  # It has no extended attributes.
    start()
    paths = [Path(DIR, "cut"), Path(DIR, "threaded"), Path(DIR, "lent"), Path(DIR, "replaced"), Path(bare, "cut")]
    options = [{"max_concurrency": 2} if path.name == "threaded" else {} for path in paths]
    tables = [ray.remote(Stalling).options(**it).remote(path) for it, path in zip(options, paths)]
    lone = ray.remote(Table).remote(f"{bare}/lone")
    get([table.insert.remote() for table in (*tables, lone)])
    calls = [
        it.lend.remote() if path.name == "lent" else it.insert.remote(stalls=True) for it, path in zip(tables, paths)
    ]
    until(lambda: os.path.lexists(f"{paths[2]}.lent"))
    add_row(paths[2])
    Path(f"{paths[2]}.returned").touch()
    Path(DIR, "new").write_text("y")
    for path in paths:
        until(lambda: os.path.lexists(f"{path}.stalled"))  # noqa: B023
    os.replace(Path(DIR, "new"), paths[3])
    for path in paths:
        with path.open("a") as file:  # It is next in line for the lock.
            kill_stalled(f"{path}.stalled")
            if path not in paths[2:4]:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write("y")
    for call in calls:
        answer(call)
    found = [[path.read_text() for path in paths], survives_an_output_snapshot(lone, f"{bare}/lone")]
    subprocess.run(["umount", "--lazy", bare], check=True)
    os.rmdir(bare)
    return differs(found, [["xxy", "xxy", "xyx", "y", "xxy"], (2, 2)])


run(main)
