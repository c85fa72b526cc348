# Bug K149: fixed.
"""Actors keep rows by h5py, DuckDB and LMDB on their machine's own disk. They lose that machine, and then a worker.
Right: each has every row once."""

from tools.own_disks import *


class Table:
    """`add` returns how many rows it then has."""

    def __init__(self, path):
        self.path = str(path)
        self.begin()


class OpenHdf5(Table):
    def begin(self):
        import h5py

        self.file = h5py.File(self.path, "w")
        self.rows = self.file.create_dataset("rows", (0,), "i8", maxshape=(None,))

    def add(self):
        self.rows.resize((len(self.rows) + 1,))
        self.rows[-1] = 1
        self.file.flush()
        return int(self.rows[:].sum())


class ClosedHdf5(Table):
    def begin(self):
        pass

    def add(self):
        import h5py

        with h5py.File(self.path, "a") as file:
            file[str(len(file))] = 1
            return len(file)


class Duck(Table):
    def begin(self):
        import duckdb

        self.database = duckdb.connect(self.path, config={"threads": 1})
        self.database.execute("create table rows (x int)")

    def add(self):
        self.database.execute("insert into rows values (1)")
        return self.database.execute("select count(*) from rows").fetchone()[0]


class Lightning(Table):
    def begin(self):
        import lmdb

        self.database = lmdb.open(self.path)

    def add(self):
        with self.database.begin(write=True) as transaction:
            transaction.put(b"%d" % transaction.stat()["entries"], b"row")
        return self.database.stat()["entries"]


def main():
    start_machines()
    kinds = {kind.__name__: kind for kind in Table.__subclasses__()}
    actors = {name: on(4, ray.remote(num_cpus=0)(kind)).remote(OWN / name) for name, kind in kinds.items()}
    counts = {name: [] for name in actors}

    def add(times):
        for _ in range(times):
            for name, call in {name: actor.add.remote() for name, actor in actors.items()}.items():
                counts[name].append(outcome(call))

    def are_checkpointed():
        """One whose replies go with output snapshots has its first snapshot a little later."""
        add(1)
        return all(row["restores_from"] != "constructor" for row in actor_rows())

    add(3)
    assert until(are_checkpointed, 60), actor_rows()
    kill_machine(4)
    add(1)
    kill_workers(kinds)
    add(2)
    return differs({name: got for name, got in counts.items() if got != list(range(1, len(got) + 1))}, {})


run(main)
