# Bug R50: fixed.
"""A task sends an actor 20 readings that cannot be replayed, from a worker in which an earlier task has mapped a file.
That worker dies after five. The next takes the same line for another call site, and the actor has 25."""

from tools import unseen
from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.numbers = []

    def add(self, number, reading):
        self.numbers.append(number)

    def all(self):
        return self.numbers


@ray.remote
def fill(path):
    np.memmap(path, np.int64, "w+", shape=(8,))[:] = 1
    return os.getpid()


@ray.remote
def feed(sink, gate):
    for number in range(20):
        while number == 5 and not ray.get(gate.all.remote()):
            time.sleep(0.05)
        ray.get(sink.add.remote(number, unseen.noise(16)))


def main():
    start(1, 1)
    sink, gate = Sink.remote(), Sink.remote()
    get([sink.all.remote(), gate.all.remote()])
    worker = get(fill.remote(f"{DIR}/cells"))
    ref = feed.remote(sink, gate)
    wait_until(lambda: len(get(sink.all.remote())) == 5)
    if not CONTROL:
        os.kill(worker, signal.SIGKILL)
    get(gate.add.remote(0, None))
    get(ref)
    return differs(get(sink.all.remote()), list(range(20)))


run(main)
