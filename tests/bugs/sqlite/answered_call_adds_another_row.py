# Bug F480: fixed.
"""Work with no snapshots inserts rows whose keys C draws, each in a statement that commits by itself. The node dies,
and each replay added its rows again, in silence. Right: each row is there once. A task raises, an actor that had
answered dies, and one with a GPU goes on."""

from tools.shared_folder import *
import sqlite3

NO_SNAPSHOTS = {"runtime_env": {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}}}


def add(path, name):
    database = sqlite3.connect(path, isolation_level=None)
    for _ in range(2):
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
        database.execute("insert into keys values (?, ?)", [name, key.raw.hex()])


@ray.remote(num_cpus=0)
class Table:
    def __init__(self):
        self.library = ctypes.CDLL(None)  # No pickle holds this.

    def add(self, *args):
        add(*args)

    def ping(self):
        pass


@ray.remote(**NO_SNAPSHOTS)
def add_and_wait(path):
    add(path, "task")
    Path(SHARED, "reached").touch()
    until(Path(SHARED, "go").exists)


def main():
    _, doomed, _ = cluster(3, 2, "--gpus", 1)
    (database := sqlite3.connect(path := f"{SHARED}/keys")).execute("create table keys (name, key text)")
    plain, gpu = on(doomed, Table, **NO_SNAPSHOTS).remote(), on(doomed, Table, num_gpus=1).remote()
    get(plain.add.remote(path, "plain")), get(gpu.add.remote(path, "gpu"))
    task = on(doomed, add_and_wait).remote(path)
    until(Path(SHARED, "reached").exists)
    kill(doomed)
    Path(SHARED, "go").touch()
    outcomes = [answer(it) for it in (task, plain.ping.remote(), gpu.ping.remote())]
    counts = [count for (count,) in database.execute("select count(*) from keys group by name")]
    expected = [None] * 3 if CONTROL else ["NondeterminismError", "ActorDiedError", None]
    return differs((outcomes, counts), (expected, [2, 2, 2]))


run(main)
