# Bug F3: fixed.
"""A task adds a line to a table, leaves a marker, moves a file and ends its own process. To get past the crash its
retry forgets what it had done to files, and so adds the line again. Nothing was said. No engine can tell that
line from a count of attempts. Right: the table has it once, or the driver is told."""

from harness import *
from _tools import *

from upwell._core.process import attached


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
    lines, session = outcome(task) or (place / "table").read_text().split(), attached().session
    is_told = any("may be done a second time" in text for _, text in session.list_warnings(session.caller_id))
    return differs("lines", lines, ["row", "row"] if is_told else ["row"])


run(main)
