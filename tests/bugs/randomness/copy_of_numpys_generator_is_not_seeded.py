# Bug R170: fixed.
"""Steps copy NumPy's global generator before their first draw, as a deep copy of a SciPy distribution does. All the
copies on a node gave the same numbers, and a replay on another node gave others."""

import copy
import pickle

from tools.placement import *

COPIERS = copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it)), lambda it: ray.get(ray.put(it))


@ray.remote(num_cpus=0)
class Simulator:
    def __init__(self, index):
        self.value = COPIERS[index % 3](np.random.mtrand._rand).rand()

    def read(self):
        return self.value


def main():
    start(3, 2)
    node = another_node()
    actors = [Simulator.options(scheduling_strategy=on(node)).remote(index) for index in range(9)]
    before = get([actor.read.remote() for actor in actors])
    kill(node)
    return differs((len(set(before)), [answer(actor.read.remote()) for actor in actors]), (9, before))


run(main)
