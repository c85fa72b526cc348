# Bug K54: open.
# Symptom: "got ['ActorDiedError', 'xy'], expected"
"""An actor dies with its file locked, and a process that was waiting for the lock adds a row. The row stays, but the
actor is ended. It should come back."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row


def main():
    start(4)
    table = ray.remote(Table).remote(path := Path(DIR, "table"))
    get(table.insert.remote())
    lose("Table")
    add_row(path)
    return differs([answer(table.insert.remote(0)), path.read_text()], [(2, 1), "xy"])


run(main)
