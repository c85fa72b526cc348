"""A cache of features evicts by age and by use, and computes what it lacks in a task."""

import math
import random
import time
from collections import Counter, OrderedDict

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
def featurise(key):
    return float(np.random.default_rng().normal(key))


@ray.remote
class Cache:
    def __init__(self):
        self.entries, self.stats = OrderedDict(), Counter()

    def lookup(self, key):
        now = time.monotonic()
        is_hit = key in self.entries and now - self.entries[key][0] < 0.4
        self.stats[is_hit] += 1
        if not is_hit:
            self.entries[key] = now, featurise.remote(key)
        self.entries.move_to_end(key)
        if len(self.entries) > 8:
            self.entries.popitem(last=False)
        return key, now, is_hit, ray.get(self.entries[key][1]), self.stats[True]


def main(trial):
    cache = Cache.remote()
    replies = trial.drive(lambda _: cache.lookup.remote(random.randrange(12)), node_of("Cache"), gap=200)
    entries, hits, expected = {}, 0, []
    for key, now, _, value, _ in replies:
        born, held = entries.pop(key, (-math.inf, None))
        is_hit = now - born < 0.4
        hits += is_hit
        entries[key] = (born, held) if is_hit else (now, value)
        entries = dict(list(entries.items())[-8:])
        expected.append((key, now, is_hit, entries[key][1], hits))
    same("lookups", replies, expected)
    times = [reply[1] for reply in replies]
    same("times", times, sorted(times))


if __name__ == "__main__":
    run(main)
