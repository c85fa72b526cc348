# Bug F2101: fixed.
"""A task appends by a duplicate descriptor, closes the original on the way, and is killed. Its replay appended the
lines from before that closing once more. Right: each line is there once."""

from harness import *
from tools.pauses import *


@ray.remote
def write(path, pause, ledger):
    file = open(path, "ab")
    duplicate = os.dup(file.fileno())
    for step in range(8):
        os.write(duplicate, b"%d\n" % step)
        if step == 2:
            file.close()
        ray.get(ledger.add.remote(step))
        if step == 4:
            pause()
    os.close(duplicate)


def main():
    start()
    pause = Pause(place := folder("log"))
    result = write.remote(place / "lines", pause, Ledger.remote())
    pause.kill_worker()
    get(result)
    return differs("lines", list(map(int, (place / "lines").read_text().split())), list(range(8)))


run(main)
