# Bug L2: fixed.
"""A module makes its record class on first use, and caches it. One task has used it before another sends 60 records
to an actor. After a node's death the second task's calls look new, and take effect again. Each should take effect
once."""

from tools.answers import *

MODULE = """
import collections, functools

@functools.cache
def record_class(*fields):
    class Record:
        def __init__(self, *values):
            vars(self).update(zip(fields, values))
    return Record
"""


@ray.remote(num_cpus=0)
class Table:
    def __init__(self):
        self.rows = []

    def add(self, record):
        self.rows.append(record.step)

    def all(self):
        return self.rows


def log(table, steps, pause):
    import records

    for step in steps:
        ray.get(table.add.remote(records.record_class("step")(step)))
        time.sleep(pause)


@ray.remote
def warm_up(table):
    log(table, [-1], 0.5)


@ray.remote
def train(table):
    log(table, range(60), 0.05)


def main():
    start_with_module("records", MODULE, 3, 1)
    table, scratch = Table.remote(), Table.remote()
    get([warm_up.remote(scratch) for _ in range(9)])
    ref = train.remote(table)
    wait_until(lambda: len(get(table.all.remote())) >= 20)
    kill(node_of("tasks", "train"))
    error, rows = answer(ref), get(table.all.remote())
    return differs(error or f"{len(rows)} rows, {len(set(rows))} distinct", "60 rows, 60 distinct")


run(main)
