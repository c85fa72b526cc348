# Bug F3: fixed.
"""A task adds a line to a table, leaves a marker, writes a note and ends its own process. To get past the crash its
retry forgets what it had done to files, and so adds the line again. Right: the table has it once."""

from harness import *
from tools.pauses import *


@ray.remote
def work(place):
    with open(place / "table", "a") as table:
        table.write("row\n")
    if not (place / "marker").exists():
        (place / "marker").touch()
        (place / "note").write_text("crashing")
        os._exit(1)


def main():
    start()
    task = work.remote(place := folder("runs"))
    return differs("lines", outcome(task) or (place / "table").read_text().split(), ["row"])


run(main)
