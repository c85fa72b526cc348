# Bug B5802: fixed.
"""A task opens a file, renames it, goes on writing through the same descriptor, and loses its worker. The replay opens
a new file under the old name, and the rest goes there, with no warning. Right: the renamed file has every line."""

from harness import *
from tools.pauses import *

LINES = 3


@ray.remote
def report(place):
    with open(place / "draft", "w", buffering=1) as file:
        for number in range(LINES):
            print(number, os.getpid(), file=file)
            if number == 0:
                os.rename(place / "draft", place / "report")
            if number == 1:
                time.sleep(2)


def main():
    start()
    done, path = report.remote(place := folder("reports")), place / "report"
    until(lambda: path.exists() and len(path.read_text().splitlines()) == 2)
    if not CONTROL:
        os.kill(int(path.read_text().split()[1]), signal.SIGKILL)
    failure = outcome(done)
    lines = {file.name: len(file.read_text().splitlines()) for file in sorted(place.iterdir(), reverse=True)}
    return failure or differs("lines", lines, {"report": LINES})


run(main)
