# Bug F3: open.
# Symptom: "lines: got ['row', 'row'], expected"
"""A task adds a line to a table, leaves a marker, moves a file and ends its own process. To get past the crash its
retry forgets what it had done to files, and so adds the line again. Right: the table has it once."""

from harness import *
from _tools import *


@ray.remote
def work(place):
    with open(place / "table", "a") as table:
        table.write("row\n")
    if not (place / "marker").exists():
        (place / "marker").touch()
        os.rename(place / "input", place / "set-aside")
        os._exit(1)


def main():
    start()
    (place := folder("runs")).joinpath("input").touch()
    task = work.remote(place)
    return differs("lines", outcome(task) or (place / "table").read_text().split(), ["row"])


run(main)
