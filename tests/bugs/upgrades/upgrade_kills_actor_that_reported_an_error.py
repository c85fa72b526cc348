# Bug R1401: fixed.
"""An actor replies with the traceback of a failed get, which has Upwell's own lines. After an upgrade those differed,
and it died."""

from tools.operating import *

BEFORE = """
import traceback

@ray.remote
def rollout(steps):
    return 1 / steps

@ray.remote
class Evaluator:
    def __init__(self):
        self.scores = []
    def record(self, score):
        self.scores.append(score)
        return len(self.scores)
    def evaluate(self, steps):
        try:
            return {"ok": ray.get(rollout.remote(steps))}
        except Exception:
            return {"error": traceback.format_exc()}

evaluator = Evaluator.options(name="evaluator", lifetime="detached").remote()
ray.get([evaluator.record.remote(score) for score in range(10)])
for _ in range(3):  # a checkpoint may follow the first, which is slow
    print(ray.get(evaluator.evaluate.remote(0))["error"])
"""
AFTER = "print(ray.get(ray.get_actor('evaluator').record.remote(10)))"


def main():
    cluster = Upgradable().up()
    assert "ZeroDivisionError" in cluster.script(BEFORE)
    cluster.upgrade()
    answer = last_line(cluster.script(AFTER, 40))
    print(f"expected 11 scores, got: {answer}")
    return answer != "11"


run(main)
