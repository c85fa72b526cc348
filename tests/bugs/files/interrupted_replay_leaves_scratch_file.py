# Bug F19: fixed.
"""A task writes a scratch file and removes it, and is killed. Its replay makes the file again, and is killed before it
has removed it. The next replay takes the file for somebody else's, and leaves it. Right: the folder ends up empty."""

from harness import *
from tools.pauses import *


def die_in_attempt(number, count):
    with ray.unrecorded(), open(count, "a") as file:
        file.write("x")
        file.flush()
        if file.tell() == number:
            subprocess.run(["kill", "-9", str(os.getpid())])


@ray.remote
def work(place, counts):
    (place / "scratch").write_text("rows")
    die_in_attempt(2, counts / "before")
    (place / "scratch").unlink()
    ray.get(ray.put(0))
    die_in_attempt(1, counts / "after")


def main():
    start()
    task = work.remote(place := folder("runs"), folder("counts"))
    return differs("files", outcome(task) or os.listdir(place), [])


run(main)
