# Bug K149: fixed.
"""Actors keep their state in files on their machine's own disk, each by another means, and some are pickled. They are
checkpointed, go on, and lose their machine, and then a worker. Their files were missing, or began again empty. Right:
each counts on."""

import ctypes
import sqlite3
from multiprocessing.shared_memory import SharedMemory

from tools.own_disks import *


class Counter:
    """`add` returns how often it has been called, by what it finds in its files."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir()
        self.begin()

    def begin(self):
        pass


class Closed(Counter):
    def add(self):
        with open(self.folder / "spool", "a") as file:
            file.write("x")
        return len((self.folder / "spool").read_text())


class Log(Counter):
    def begin(self):
        self.file = open(self.folder / "log", "a", buffering=1)

    def add(self):
        self.file.write("x\n")
        return os.path.getsize(self.folder / "log") // 2


class Open(Counter):
    def begin(self):
        self.file = open(self.folder / "table", "w+b", buffering=0)

    def add(self):
        self.file.write(b"x" * 40_000)
        self.file.seek(0)
        return len(self.file.read()) // 40_000


class Rotated(Counter):
    def add(self):
        count = int(path.read_text()) + 1 if (path := self.folder / "count").exists() else 1
        (self.folder / "draft").write_text(str(count))
        os.replace(self.folder / "draft", path)
        return count


class Temporary(Counter):
    def begin(self):
        self.folder = Path(tempfile.mkdtemp())

    def add(self):
        subprocess.run(f"echo x > {self.folder}/{len(os.listdir(self.folder))}", shell=True, check=True)
        return len(os.listdir(self.folder))


class Native(Counter):
    def add(self):
        library = ctypes.CDLL(None)
        file = library.open(bytes(self.folder / "rows"), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        library.write(file, b"x", 1)
        count = library.lseek(file, 0, os.SEEK_END)
        library.close(file)
        return count


class Database(Counter):
    def begin(self):
        self.database = sqlite3.connect(self.folder / "rows")
        self.database.execute("create table rows (x)")

    def add(self):
        with self.database:
            self.database.execute("insert into rows values (1)")
        return self.database.execute("select count(*) from rows").fetchone()[0]


class Mapped(Counter):
    def begin(self):
        self.cells = np.memmap(self.folder / "cells", np.int64, "w+", shape=10 << 20)

    def add(self):
        self.cells[-1] += 1
        return int(np.fromfile(self.folder / "cells", np.int64, offset=self.cells.nbytes - 8)[0])


class Segment(Counter):
    def begin(self):
        self.memory = SharedMemory(create=True, size=40 << 20)

    def add(self):
        self.memory.buf[0] += 1
        return Path("/dev/shm", self.memory.name).open("rb").read(1)[0]


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"
    start_machines()
    kinds = [kind for kind in Counter.__subclasses__() if kind.__name__ in sys.argv or len(sys.argv) < 2 + CONTROL]
    names = {f"{kind.__name__} {way}": (kind, way) for kind in kinds for way in ("auto", "pickle_every_call")}
    names |= {"Database pickle": (Database, "pickle")} if Database in kinds else {}
    actors = {
        name: on(4, ray.remote(num_cpus=0, checkpoint=way)(kind)).remote(OWN / name)
        for name, (kind, way) in names.items()
    }
    counts = {name: [] for name in actors}

    def add():
        for name, call in {name: actor.add.remote() for name, actor in actors.items()}.items():
            counts[name].append(outcome(call))

    def are_checkpointed():
        add()
        time.sleep(0.2)
        # No image holds a database on such a disk, so the actor that has not asked for pickles is replayed.
        return [row["label"] for row in actor_rows() if row["restores_from"] == "constructor"] in ([], ["Database"])

    assert until(are_checkpointed, 60), [row for row in actor_rows() if row["restores_from"] == "constructor"]
    add()
    kill_machine(4)
    add()
    kill_workers([kind.__name__ for kind in kinds])
    add()
    add()
    return differs({name: got[-4:] for name, got in counts.items() if got != list(range(1, len(got) + 1))}, {})


run(main)
