# Bug U7119: fixed.
"""WRONG answer, silent. No fault. A module has a table of reward terms, a lambda on each line, and an actor holds
the one that it was configured with. While the job is paused, a term is added at the top of the table. After `upwell
resume --reload` the actor's "speed" term computes the new "upright" term. That is the answer of neither the old code
nor the new. "speed" was not edited, so the rewards should stay [0, 1, 2, 3, 4, 5]. With `--control` the term is
added at the bottom, and they do.
"""

from tools.mending import *

LAB = """
TERMS = {
    "speed": lambda step: step,
    "energy": lambda step: -step * step,
}
"""
SCRIPT = """
@ray.remote
class Simulator:
    def __init__(self, term):
        self.reward = lab.TERMS[term]
    def step(self, step):
        lab.check(step)
        return self.reward(step)

simulator = Simulator.remote("speed")
print([ray.get(simulator.step.remote(step)) for step in range(6)])
"""
TERM = '    "upright": lambda step: 1000,\n'


def main():
    change = ("lab.py", "}\n", TERM + "}\n") if CONTROL else ("lab.py", "TERMS = {\n", "TERMS = {\n" + TERM)
    found = mend(Cluster().up(), "job", SCRIPT, LAB, [change])
    print(f"expected [0, 1, 2, 3, 4, 5], got {found}")
    return found not in ("[0, 1, 2, 3, 4, 5]", "refused")


run(main)
