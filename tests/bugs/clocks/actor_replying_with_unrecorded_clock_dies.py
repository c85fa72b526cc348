# Bug R8: fixed.
"""An actor stamps its entries with the time under `unrecorded`. After its worker's death it is dead for good. It
should come back with the stamps that it gave."""

from tools.tallies import *


@ray.remote
class Diary:
    def __init__(self):
        self.stamps = []

    def write(self):
        with ray.unrecorded():
            self.stamps.append(time.time_ns())
        return self.stamps[-1]

    def all(self):
        return self.stamps


def main():
    ray.init(num_cpus=2)
    diary = Diary.remote()
    stamps = [get(diary.write.remote()) for _ in range(20)]
    if not CONTROL:
        ray.kill(diary, no_restart=False)
    return differs(answer(diary.all.remote()) == stamps, True)


run(main)
