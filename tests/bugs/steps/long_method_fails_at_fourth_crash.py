# Bug A1: fixed.
# It takes a minute or so.
"""A long method's worker is killed five times, each time after it has made a hundred more calls. At the fourth the
method fails, and all its work is undone. Right: it finishes, since crashes with progress between them are not "in a
row"."""

from tools.crashes import *


@ray.remote
class Trainer:
    def train(self, tally, steps):
        for step in range(steps):
            time.sleep(0.02)
            ray.get(tally.add.remote(step))
        return "trained"


def main():
    start()
    tally, trainer = Tally.remote(), Trainer.remote()
    ref = trainer.train.remote(tally, 600)
    for step in range(100, 600, 100):
        wait_for(lambda: len(get(tally.all.remote())) >= step or has_ended(ref))
        crash_worker_of("Trainer", unless=lambda: has_ended(ref))
    got, steps = outcome(ref), get(tally.all.remote())
    print(f"got {len(steps)} steps and {got!r}, expected 600 and 'trained'")
    return (got, steps) != ("trained", list(range(600)))


run(main)
