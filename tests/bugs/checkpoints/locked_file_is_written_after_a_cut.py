# Bug K54: open.
"""An actor dies in a call that has written, and another process takes its file's lock and adds a row. Nothing tells
that row from the call's, so the restore undoes both. It should stay."""

from harness import *
from _tools import *
from _locked import Table, add_row


def main():
    start()
    table = ray.remote(Table).remote(path := Path(DIR, "table"))
    get(table.insert.remote())
    inserted = table.insert.remote(stalls=True)
    until(lambda: os.path.lexists(f"{path}.stalled"))
    lose("Table")
    add_row(path)
    answer(inserted)
    return differs("y" in path.read_text(), True)


run(main)
