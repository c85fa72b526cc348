# Bug K285: fixed.
"""An actor leaves its futures out of its pickle, and asks for them again in `__setstate__`. Each callback ran twice."""

from tools.placement import *


@ray.remote(num_cpus=0)
def load(go):
    until(lambda: os.path.exists(go))
    return 10


@ray.remote(num_cpus=0)
class Collector:
    def __init__(self):
        self.pending, self.results = [], []

    def watch(self, refs):
        self.pending += refs
        self._arm(refs)

    def _arm(self, refs):
        for ref in refs:
            ref.future().add_done_callback(self._arrived)

    def _arrived(self, future):
        self.results.append(future.result())
        self.pending = []

    def __setstate__(self, state):
        vars(self).update(state)
        self._arm(self.pending)

    def read(self):
        return self.results, len(self.pending)


def main():
    start(3, 2)
    batch = load.options(scheduling_strategy=on(here())).remote(go := DIR + "/go")
    actor = Collector.options(checkpoint="pickle_every_call", scheduling_strategy=on(node := another_node())).remote()
    get(actor.watch.remote([batch]))
    for _ in range(3):
        get(actor.read.remote())
    kill(node)
    get(actor.read.remote())
    Path(go).touch()
    time.sleep(2)
    return differs(answer(actor.read.remote()), ([10], 0))


run(main)
