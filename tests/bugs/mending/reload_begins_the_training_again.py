# Bug U7127: fixed.
"""TWICE, silent. No fault. A script's training loop raises at its fourth step, the bug is mended, and `upwell resume
--reload` says "The job goes on". The whole loop begins again from step 0, so the learner gets [0, 1, 2, 3, 0, 1, 2,
3, 4, 5]. It should get each step once, or the reload should be refused. - coroutine: the loop is an `async def` of a
module, under `asyncio.run`. jobs.md says that a script cannot go on from a coroutine. (If the script itself defines
it, the reload is accepted too, and raises "cannot reuse already awaited coroutine".) - savepoint: the loop is in a
function that calls `ray.savepoint()`, and reads by futures. One that calls `locals()` does the same. - many: the
failed statement has called `remote_many`. Only that step is doubled. So it is after `add = learner.add.remote;
add(step)`. With `--control` each is a plain loop with `remote` and `get`, and is right. The journal admits only that
*helpers'* effects may be repeated.
"""

from tools.mending import *

LEARNER = """
import asyncio

@ray.remote
class Learner:
    def __init__(self):
        self.learnt = []
    def add(self, step):
        self.learnt.append(step)
    def read(self):
        return self.learnt

learner = Learner.remote()
"""
LAB = """
async def train(learner):
    for step in range(6):
        await learner.add.remote(step)
        check(step)
"""
PLAIN = (
    "def train():\n    for step in range(6):\n        lab.check(step + "
    "len([ray.get(learner.add.remote(step))]) - 1)\ntrain()\n"
)
LOOPS = {
    "coroutine": "asyncio.run(lab.train(learner))\n",
    "savepoint": "def train():\n    for step in range(6):\n        "
    "learner.add.remote(step).future().result()\n        lab.check(step)\n"
    "        ray.savepoint()\ntrain()\n",
    "many": PLAIN.replace("[ray.get(learner.add.remote(step))]", "ray.get(learner.add.remote_many([step]))"),
}


def main():
    cluster, ending = Cluster().up(), "print(ray.get(learner.read.remote()))\n"
    found = {
        name: mend(cluster, name, LEARNER + (PLAIN if CONTROL else loop) + ending, LAB, [])
        for name, loop in LOOPS.items()
    }
    print(found)
    return any(it not in ("[0, 1, 2, 3, 4, 5]", "refused") for it in found.values())


run(main)
