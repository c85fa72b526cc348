# Bug G294: fixed.
"""Tasks on several nodes share a named actor by `get_if_exists`, call it and drop it. No call should fail."""

import collections
import random

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On


@ray.remote(num_cpus=0)
class Cache:
    def touch(self):
        return "ok"


@ray.remote(num_cpus=0)
def use(name, seconds):
    counts, end = collections.Counter(), time.time() + seconds
    while time.time() < end:
        cache = Cache.options(name=name, get_if_exists=True).remote()
        try:
            counts[ray.get(cache.touch.remote())] += 1
        except ray.exceptions.RayActorError as error:
            counts[str(error).split(": ")[-1]] += 1
        del cache
        time.sleep(random.random() * 0.06)
    return counts


def main():
    start(4, 2)
    nodes = [node["NodeID"] for node in ray.nodes()]
    users = [use.options(scheduling_strategy=On(node, soft=True)) for node in nodes[: 1 if CONTROL else 3]]
    refs = [user.remote(f"cache{number}", 12) for number in range(8) for user in users]
    counts = sum(get(refs, 90), collections.Counter())
    print(counts)
    return set(counts) != {"ok"}


run(main)
