# Bug F3: fixed.
"""A task adds a line to a table, leaves a marker, runs a command and ends its own process. To get past the crash its
retry forgot what it had done to files, and so added the line again. Right: the table has it once, even if the command
took it away."""

from harness import *
from tools.pauses import *


@ray.remote
def work(place, command):
    with open(place / "table", "a") as table:
        table.write("row\n")
    if not (place / "marker").exists():
        (place / "marker").touch()
        subprocess.run(command, shell=True, cwd=place)
        os.system("true")
        os._exit(1)


def main():
    start()
    places = {command: folder(command[:2]) for command in ("touch notes", "rm t*")}
    errors = [outcome(task) for task in [work.remote(place, command) for command, place in places.items()]]
    return differs("lines", errors + [(it / "table").read_text() for it in places.values()], [None] * 2 + ["row\n"] * 2)


run(main)
