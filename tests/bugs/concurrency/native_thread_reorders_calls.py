# Bug C7: fixed.
"""A task makes a call that waits for its argument. Then a thread that `threading` did not start, as a C library's is,
makes another. No fault. The second overtakes the first. They should run in order."""

from tools.outcomes import *

import _thread
import threading


@ray.remote
class Log:
    lines = ()

    def add(self, line):
        self.lines += (line,)
        return self.lines


@ray.remote
def slowly(line):
    time.sleep(1)
    return line


@ray.remote
def write(log):
    log.add.remote(slowly.remote(1))
    called = threading.Event()
    _thread.start_new_thread(lambda: (log.add.remote(2), called.set()), ())
    called.wait()
    return ray.get(log.add.remote(3))


def main():
    ray.init(num_cpus=2)
    return differs(answer(write.remote(Log.remote())), (1, 2, 3))


run(main)
