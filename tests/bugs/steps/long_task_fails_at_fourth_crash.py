# Bug A1: fixed.
# It takes a minute or so.
"""A long task's worker is killed five times, each time after it has made a hundred more calls. At the fourth the
task fails. Right: it finishes, since crashes with progress between them are not "in a row"."""

from tools.crashes import *


@ray.remote
def collect(tally, steps):
    for step in range(steps):
        time.sleep(0.02)
        ray.get(tally.add.remote(step))
    return "collected"


def main():
    start()
    tally = Tally.remote()
    ref = collect.remote(tally, 600)
    for step in range(100, 600, 100):
        wait_for(lambda: len(get(tally.all.remote())) >= step or has_ended(ref))
        crash_worker_of("collect", unless=lambda: has_ended(ref))
    got, steps = outcome(ref), get(tally.all.remote())
    print(f"got {len(steps)} steps and {got!r}, expected 600 and 'collected'")
    return (got, steps) != ("collected", list(range(600)))


run(main)
