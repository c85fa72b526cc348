# Bug K54: fixed.
"""An actor and a task die with their files locked, and other tasks are waiting for those locks. They wrote first, so
the holders could not go on. Right: the waiters have the files once the holders have let go, or have ended for good."""

import contextlib

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row


class Closing(Table):
    def stall(self):
        with ray.unrecorded(saves=True), contextlib.suppress(FileExistsError):
            os.symlink(os.readlink(b"/proc/self"), self.path + b".stalled")
            while not os.path.exists(self.path + b".killed"):
                time.sleep(0.02)

    def close(self):
        self.library.close(self.file)


@ray.remote
def insert_twice(path):
    table = Closing(path)
    table.insert()
    table.stall()
    table.insert()
    table.close()


def kill_before_waiter(path):
    assert until(lambda: os.path.lexists(f"{path}.stalled"))
    waiter = ray.remote(add_row).remote(path)
    is_waiting = lambda line: "->" in line and f":{path.stat().st_ino} " in line  # noqa: E731
    assert until(lambda: any(map(is_waiting, Path("/proc/locks").read_text().splitlines())))
    os.kill(int(os.readlink(f"{path}.stalled")), signal.SIGKILL)
    Path(f"{path}.killed").touch()
    return waiter


def main():
    start()
    paths = [Path(DIR, name) for name in ("actor", "task", "ended", "copy")]

    table = ray.remote(Closing).remote(paths[0])
    calls = [table.insert.remote(), table.stall.remote(), table.insert.remote(), table.close.remote()]
    get(kill_before_waiter(paths[0]))

    insert_twice.remote(paths[1])  # Nobody holds its result.
    get(kill_before_waiter(paths[1]))

    table = ray.remote(Closing).remote(paths[2])
    get(table.insert.remote(2))
    shutil.copy2(paths[2], paths[3])
    get(ray.remote(add_row).remote(paths[3]))
    ray.kill(table)
    get(ray.remote(add_row).remote(paths[2]))
    return differs([answer(calls[2]), *(path.read_text() for path in paths)], [(2, 2), *["xxy"] * 4])


run(main)
