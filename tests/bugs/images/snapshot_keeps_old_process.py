# Bug L7: fixed.
"""An actor that has no pickle keeps `psutil.Process()` to watch its own memory. Restored from a snapshot, that names
the dead process, so every later call raises NoSuchProcess. It should go on."""

from tools.answers import *


@ray.remote
class Simulator:
    def __init__(self):
        self.process, self.episodes = psutil.Process(), (number for number in range(10**9))

    def work(self):
        return sum(range(300_000))

    def step(self):
        assert self.process.memory_info().rss < 4e9
        assert self.process.is_running() and self.process == psutil.Process() and self.process.cpu_affinity()
        return next(self.episodes)


def main():
    start()
    simulator = Simulator.remote()
    get(simulator.step.remote())
    keep_busy(simulator, 10)
    kill(node_of("actors", "Simulator"))
    time.sleep(1)
    return differs(answer([simulator.step.remote() for _ in range(3)]), [1, 2, 3])


run(main)
