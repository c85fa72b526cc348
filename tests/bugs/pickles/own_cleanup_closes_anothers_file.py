# Bug K77: fixed.
"""A pickled actor has a finalizer of its own that closes a bare descriptor. It came back with the pickle, and closed
whatever had that number in the new process. It should leave that alone."""

import weakref

from harness import *
from tools.checkpoints import *


class Lease:
    def __init__(self):
        number = os.open(os.devnull, os.O_RDONLY)
        weakref.finalize(self, lambda: os.close(number))


@ray.remote(checkpoint="pickle_every_call")
class Holder:
    def __init__(self):
        self.lease = Lease()

    def work(self):
        pass

    def release(self):
        opened = [os.open(os.devnull, os.O_RDONLY) for _ in range(50)]
        del self.lease
        return all(os.fstat(it) for it in opened)


def main():
    start()
    holder = Holder.remote()
    get(holder.work.remote())
    ray.kill(holder, no_restart=False)
    return differs(answer(holder.release.remote(), 15), True)


run(main)
