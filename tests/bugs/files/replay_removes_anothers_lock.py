# Bug F1: fixed.
"""A task and the driver guard a counter with a lock file. The task has taken and released it once, and dies while
the driver holds it. The replay removes the driver's lock, so both are inside at once. Right: all three increments
count."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


def increment(place, meanwhile=lambda: None):
    while True:
        try:
            open(place / "lock", "x").close()
            break
        except FileExistsError:
            time.sleep(0.05)
    count = int((place / "count").read_text())
    meanwhile()
    (place / "count").write_text(str(count + 1))
    (place / "lock").unlink(missing_ok=True)


@ray.remote
def work(place, ledger):
    increment(place)
    ray.get(ledger.add.remote("half way"))
    pause()
    increment(place)


def main():
    start()
    place = folder("counter")
    (place / "count").write_text("0")
    job = work.remote(place, Ledger.remote())
    pause.wait()
    increment(place, meanwhile=lambda: (pause.kill_node(), ray.wait([job], timeout=8)))
    return differs("count", outcome(job) or int((place / "count").read_text()), 3)


run(main)
