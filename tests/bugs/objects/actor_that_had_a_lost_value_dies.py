# Bug R1214: open.
# Symptom: "An actor cannot be recovered: its call fetch had read"
"""An actor that can have no checkpoint reads a value. The value's shard is then declared lost, and the actor's node
restarts. It dies for good, though it never lived there. Right: it counts on."""

from tools.loopback_nodes import *


@ray.remote(resources={"n3": 1}, num_cpus=0, checkpoint="pickle")
class Learner:
    def __init__(self):
        self.seen, self.obstacle = [], (_ for _ in ())  # A generator cannot be pickled.

    def fetch(self, refs):
        self.seen += map(len, ray.get(refs))
        return self.seen


def main():
    nodes = Nodes(3, "--copies", "1")
    ray.init(nodes.at(1))
    refs, learner = get(ray.remote(resources={"n2": 1})(lambda: [ray.put(bytes(100_000))]).remote()), Learner.remote()
    get(learner.fetch.remote(refs))
    if not CONTROL:
        nodes.kill(2)
        assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    nodes.kill(3)
    nodes.start(3)
    try:
        got = get(learner.fetch.remote([]), 100)
    except ray.exceptions.RayError as error:
        got = type(error).__name__
    return differs(got, [100_000])


run(main)
