# Bug R8: fixed.
"""An actor files its jobs under a hash of their `repr`, which has an address in it. Its replay made other keys, and it
was dead for good. It should come back with the keys that it gave, and make the same ones again."""

import hashlib

from tools.tallies import *


class Job:
    pass


def key_of(job):
    return hashlib.md5(repr(job).encode()).hexdigest()


@ray.remote(max_concurrency=2)
class Registry:
    def __init__(self):
        self.jobs = []

    def add(self):
        self.jobs.append((Job(), object(), lambda: None))
        return key_of(self.jobs[-1])

    def keys(self):
        return list(map(key_of, self.jobs))

    def shows_true_address(self):
        return all(repr(it).endswith(f" at {id(it):#x}>") for it in self.jobs[-1])


def main():
    start()
    registry = Registry.remote()
    keys = [get(registry.add.remote()) for _ in range(20)]
    node, other = node_of("actors", "Registry"), Registry.remote()
    assert get(other.add.remote()) and get(other.shows_true_address.remote())
    ray.kill(other)
    kill(node)
    keys += [answer(registry.add.remote()) for _ in range(20)]
    return differs((answer(registry.keys.remote()) == keys, len(set(keys))), (True, 40))


run(main)
