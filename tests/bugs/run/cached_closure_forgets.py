# Bug L1: fixed.
"""An actor's module keeps a history for each scene in a `functools.cache`, around a function that has another
decorator. No checkpoint holds such a cache, so after a node's death the histories are empty, with no warning. They
should be kept."""

from tools.answers import *

MODULE = """
import functools

def checked(function):
    @functools.wraps(function)
    def wrapper(name):
        assert name
        return function(name)
    return wrapper

@functools.cache
@checked
def history_of(scene):
    return []

class Catalogue:
    def add(self, scene, reward):
        history_of(scene).append(reward)

    def rewards(self, scene):
        return history_of(scene)

    def work(self):
        return sum(range(100_000))
"""


def main():
    start_with_module("scenes", MODULE)
    import scenes

    catalogue = ray.remote(scenes.Catalogue).remote()
    get([catalogue.add.remote("kitchen", reward) for reward in range(5)])
    keep_busy(catalogue)
    kill(node_of("actors", "Catalogue"))
    return differs(answer(catalogue.rewards.remote("kitchen")), [0, 1, 2, 3, 4])


run(main)
