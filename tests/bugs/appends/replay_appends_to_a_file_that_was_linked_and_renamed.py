# Bug B5802: fixed.
"""A task opens a bare descriptor that appends, gives the file another name by a link, an unlink and a rename, goes on
writing, and loses its worker. Right: the file has every line once, under its last name alone."""

from harness import *
from tools.pauses import *

LINES = 3


@ray.remote
def report(place):
    descriptor = os.open(place / "draft", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for number in range(LINES):
        os.write(descriptor, f"{number} {os.getpid()}\n".encode())
        if number == 0:
            os.link(place / "draft", place / "second")
            os.unlink(place / "draft")
            os.rename(place / "second", place / "report")
        if number == 1:
            time.sleep(2)
    os.close(descriptor)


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
