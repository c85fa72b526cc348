# Bug R2: fixed.
"""A task fetches its settings once for each worker, and logs 60 steps. It reads no clock or entropy. Its re-run is
in a cold worker, so it makes one more call, and the early steps are applied twice. Each should be applied once."""

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

cache = {}


@ray.remote(num_cpus=0)
class Metrics:
    def __init__(self):
        self.steps = []

    def settings(self):
        return {"pause": 0.04}

    def log(self, step):
        self.steps.append(step)

    def logged(self):
        return self.steps


@ray.remote
def train(metrics, steps):
    if not cache:
        cache.update(ray.get(metrics.settings.remote()))
    for step in range(steps):
        time.sleep(cache["pause"])
        ray.get(metrics.log.remote(step))
    return "done"


def main():
    start()
    metrics = Metrics.remote()
    on_one_node = train.options(
        scheduling_strategy=NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    )
    get([on_one_node.remote(metrics, 0) for _ in range(8)])
    ref = on_one_node.remote(metrics, 60)
    node = node_of("tasks", "train")
    wait_until(lambda: len(get(metrics.logged.remote())) >= 30)
    kill(node)
    return differs((answer(ref), tally(answer(metrics.logged.remote()))), ("done", tally(range(60))))


run(main)
