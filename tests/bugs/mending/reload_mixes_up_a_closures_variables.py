# Bug U7120: fixed.
"""WRONG answer, silent. No fault. An actor holds a reward function that `make(bonus, scale, weight)` has returned.
While the job is paused, `step * scale + bonus` is edited to `step * scale + weight`. After `upwell resume --reload`,
`scale` has the value of `bonus`, and `weight` that of `scale`. So step 3 gives 3 * 1 + 10, where the old code gives
31 and the new 530. It should give 530, or the reload should be refused. With `--control` the edit keeps the same
variables, and is right.
"""

from tools.mending import *

LAB = """
def make(bonus, scale, weight):
    def reward(step):
        return step * scale + bonus
    return reward
"""
SCRIPT = """
@ray.remote
class Simulator:
    def __init__(self):
        self.reward = lab.make(bonus=1, scale=10, weight=500)
    def step(self, step):
        lab.check(step)
        return self.reward(step)

simulator = Simulator.remote()
print([ray.get(simulator.step.remote(step)) for step in range(6)])
"""


def main():
    found = mend(
        Cluster().up(), "job", SCRIPT, LAB, [("lab.py", "+ bonus", "+ bonus * 500" if CONTROL else "+ weight")]
    )
    print(f"expected [1, 11, 21, 530, 540, 550], got {found}")
    return found not in ("[1, 11, 21, 530, 540, 550]", "refused")


run(main)
