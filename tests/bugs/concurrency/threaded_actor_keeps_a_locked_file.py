# Bug K12: fixed.
"""The same library in an actor with threads, which has no image with a reply. It dies before it has had one, and again
afterwards. Its files should go back as far as it does."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, is_locked, survives_an_output_snapshot


def main():
    start(4)
    table = ray.remote(max_concurrency=2)(Table).remote(path := f"{DIR}/table")
    for _ in range(3):
        get(table.insert.remote())
    young = survives_an_output_snapshot(table, path)
    if not until(lambda: answer(table.insert.remote(0)) == (4, 4) and row_of("Table")["restores_from"] == "snapshot"):
        return differs(young, "an image")
    get(table.insert.remote())
    lose("Table")
    return differs([young, answer(table.insert.remote()), is_locked(path)], [(4, 4), (6, 6), True])


run(main)
