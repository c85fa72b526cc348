# Bug R7158: fixed.
"""LOST actor; one death. An actor gathers what its thread pool has finished by a deadline, with
`as_completed(timeout=)`. With `--map` it uses `Executor.map(timeout=)`. Once a deadline has passed, its recovery
ends in `ActorDiedError`: "waited where it had not before". Right: it goes on with its state.
"""

from tools.lost_actors import *

from concurrent.futures import ThreadPoolExecutor, as_completed

USES_MAP = "--map" in sys.argv


def simulate(seconds):
    time.sleep(seconds)
    return seconds


@ray.remote
class Sampler:
    def __init__(self):
        self.pool, self.counts = ThreadPoolExecutor(8), []

    def step(self, n):
        lengths, count = (0.001, 0.03, 0.08), 0
        try:
            if USES_MAP:
                for _ in self.pool.map(simulate, lengths, timeout=0.06):
                    count += 1
            else:
                for _ in as_completed([self.pool.submit(simulate, it) for it in lengths], timeout=0.06):
                    count += 1
        except TimeoutError:
            pass  # The straggler is left out.
        self.counts.append(count)
        return count

    def history(self):
        return self.counts


def main():
    start()
    return count_lost(Sampler, before=10)


run(main)
