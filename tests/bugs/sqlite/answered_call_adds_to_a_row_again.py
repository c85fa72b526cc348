# Bug F480: fixed.
"""Actors with no snapshots write a number that C draws to a row, in a statement that commits by itself. The node dies,
and each replay added to its row again. Right: a total has one addition. An actor that had added dies, one with a GPU
goes on, and one that had only set its row lives and agrees with that."""

from tools.shared_folder import *
import sqlite3

NO_SNAPSHOTS = {"runtime_env": {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}}}
ONE = 1 << 20
SET = "update totals set total = ? where name = ?"
ADD = "update totals set total = total + ? where name = ?"
UPSERT = "insert into totals (total, name) values (?, ?) on conflict do update set total = excluded.total + total"


@ray.remote(num_cpus=0)
class Table:
    def __init__(self):
        self.library = ctypes.CDLL(None)  # No pickle holds this.

    def write(self, path, text, name):
        self.library.getentropy(draw := ctypes.create_string_buffer(2), 2)
        self.number = ONE + int.from_bytes(draw.raw, "little")
        sqlite3.connect(path, isolation_level=None).execute(text, [self.number, name])

    def read(self):
        return self.number


def main():
    _, doomed, _ = cluster(3, 2, "--gpus", 1)
    database = sqlite3.connect(path := f"{SHARED}/totals", isolation_level=None)
    database.execute("create table totals (name primary key, total)")
    cases = (SET, NO_SNAPSHOTS), (ADD, NO_SNAPSHOTS), (UPSERT, NO_SNAPSHOTS), (ADD, {"num_gpus": 1})
    actors = [on(doomed, Table, **options).remote() for _, options in cases]
    for name, (actor, (text, _)) in enumerate(zip(actors, cases, strict=True)):
        database.execute("insert into totals values (?, 0)", [name])
        get(actor.write.remote(path, text, name))
    kill(doomed)
    numbers = [answer(actor.read.remote()) for actor in actors]
    totals = [total for (total,) in database.execute("select total from totals order by name")]
    lives = [it != "ActorDiedError" for it in numbers]
    return differs(
        (lives, numbers[0], [it // ONE for it in totals]), ([True, CONTROL, CONTROL, True], totals[0], [1] * 4)
    )


run(main)
