# Bug F3: fixed.
"""A task adds a line to a table, leaves a marker, moves a file and ends its own process. To get past the crash its
retry forgot what it had done to files, and so added the line again. No engine can tell that line from a count of
attempts. Right: the table has it once, and the task raises."""

from harness import *
from tools.pauses import *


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
    has_raised = str(outcome(task)).startswith("WorkerCrashedError")
    return differs("error and lines", (has_raised, (place / "table").read_text().split()), (True, ["row"]))


run(main)
