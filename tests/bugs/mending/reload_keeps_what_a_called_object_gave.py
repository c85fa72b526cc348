# Bug U7800: open.
# Symptom: "got [0, 1, 2, 3, 4, 5]"
"""WRONG answer, silent. No fault. A constructor calls an object, as it would a model, and keeps the result. While the
job is paused, that object's `__call__` is edited. `upwell resume --reload` accepts that, and the old result stays. It
should give [0, 1, 2, 30, 40, 50], or be refused. With `--control` the constructor names the method, and it is refused.
"""

from tools.mending import *

LAB = """
class Model:
    def __call__(self):
        return 1
"""
SCRIPT = f"""
@ray.remote
class Learner:
    def __init__(self):
        self.scale = lab.Model(){".__call__" * CONTROL}()
    def step(self, step):
        lab.check(step)
        return step * self.scale

learner = Learner.remote()
print([ray.get(learner.step.remote(step)) for step in range(6)])
"""


def main():
    found = mend(Cluster().up(), "job", SCRIPT, LAB, [("lab.py", "return 1", "return 10")])
    print(f"expected [0, 1, 2, 30, 40, 50], got {found}")
    return found not in ("[0, 1, 2, 30, 40, 50]", "refused")


run(main)
