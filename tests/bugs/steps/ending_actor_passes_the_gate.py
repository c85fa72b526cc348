# Bug S7007: fixed.
"""WRONG and TWICE, silently. It takes one ordinary fault: a node is cut off just as a task there lets go of an
actor. Seen: a task gives a random number to a recorder actor, and returns it. The recorder then ends, and its `.bz2`
archive is finished, its `MemoryHandler` is flushed, or its `atexit` handler appends. The node can save nothing just
then, yet the files are written at once. The task is replayed elsewhere, with another number. Each file then has all
of its lines twice, and a number that never came to pass. Right: each file has the first line and the task's result,
once, as with no cut (the control).
"""

from tools.linked_nodes import *

import atexit
import bz2
import logging.handlers
import random

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=0)
class Recorder:
    def __init__(self, kind, path):
        self.kind, self.path, self.seen = kind, path, []
        if kind == "bz2":
            self.file = bz2.open(path, "at")
        elif kind == "logging":
            self.log = logging.Logger("episodes")
            self.log.addHandler(logging.handlers.MemoryHandler(100, target=logging.FileHandler(path)))
        else:
            self.file = open(path, "a")
            atexit.register(lambda: print(*self.seen, sep="\n", file=self.file, flush=True))

    def add(self, number):
        self.seen.append(number)
        if self.kind == "bz2":
            print(number, file=self.file)
        elif self.kind == "logging":
            self.log.warning("%d", number)


@ray.remote(num_cpus=0)
def episode(kind, path, ends_at):
    here = Near(ray.get_runtime_context().get_node_id(), soft=True)
    recorder = Recorder.options(scheduling_strategy=here).remote(kind, path)
    ray.get(recorder.add.remote(0))
    while time.time() < ends_at:
        time.sleep(0.01)
    score = random.randrange(10**9)
    ray.get(recorder.add.remote(score))
    return score


def main():
    cluster = Cluster(4)
    ray.init(address=cluster.nodes[0].address)
    victim, ends_at = cluster.nodes[-1], time.time() + 8
    there = episode.options(scheduling_strategy=Near(victim.id, soft=True))
    refs = {kind: there.remote(kind, f"{DIR}/{kind}", ends_at) for kind in ("bz2", "logging", "atexit")}
    time.sleep(ends_at - 0.3 - time.time())
    with contextlib.nullcontext() if CONTROL else cluster.cut_off(victim):
        scores = {kind: get(ref) for kind, ref in refs.items()}
    time.sleep(6)
    lines = {kind: (bz2.open if kind == "bz2" else open)(f"{DIR}/{kind}", "rt").read().split() for kind in refs}
    wrong = [
        f"{kind} has {lines[kind]} for {score}" for kind, score in scores.items() if lines[kind] != ["0", str(score)]
    ]
    print("; ".join(wrong) or "each file has its task's result, once")
    return bool(wrong)


run(main)
