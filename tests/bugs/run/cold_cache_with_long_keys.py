# Bug R2: fixed.
"""A worker caches the sizes of files, which it asks a catalogue for by their paths. A task's re-run is in a cold
worker, so it asks for more of them, all from one line. Each path was given another's size."""

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

sizes = {}


@ray.remote(num_cpus=0)
class Catalogue:
    def __init__(self):
        self.asked = []

    def size_of(self, path):
        self.asked.append(path)
        return int(path[-3:])

    def questions(self):
        return self.asked


@ray.remote
def measure(catalogue, count):
    paths = [f"warehouse/events/part-{number:03}" for number in range(count)]
    for path in paths:
        if path not in sizes:
            sizes[path] = ray.get(catalogue.size_of.remote(path))
            time.sleep(0.04)
    return [sizes[path] for path in paths]


def main():
    start(3, 1)
    catalogue = Catalogue.remote()
    node = NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    get(measure.options(scheduling_strategy=node).remote(catalogue, 5))
    ref = measure.options(scheduling_strategy=node).remote(catalogue, 60)
    node = node_of("tasks", "measure")
    wait_until(lambda: len(get(catalogue.questions.remote())) >= 30)
    kill(node)
    got, asked = answer(ref), get(catalogue.questions.remote())
    return differs((got, tally([path for path in asked if int(path[-3:]) >= 5])), (list(range(60)), tally(range(55))))


run(main)
