# Bug R1401: fixed.
"""An actor replies with the traceback of a command that has failed. After a restart its replay gave another text, and
it died."""

from tools.operating import *

BEFORE = f"""
import subprocess, traceback

@ray.remote
class Evaluator:
    def __init__(self):
        self.scores = []
    def record(self, score):
        self.scores.append(score)
        return len(self.scores)
    def evaluate(self, command):
        try:
            return subprocess.run(command, check=True).returncode
        except Exception as error:
            return {"repr(error)" if CONTROL else "traceback.format_exc()"}

evaluator = Evaluator.options(name="evaluator", lifetime="detached").remote()
ray.get([evaluator.record.remote(score) for score in range(10)])
print(ray.get(evaluator.evaluate.remote(["false"])))
"""
AFTER = "print(ray.get(ray.get_actor('evaluator').record.remote(10)))"


def main():
    cluster = Cluster().up()
    assert "CalledProcessError" in cluster.script(BEFORE)
    cluster.down()
    answer = last_line(cluster.up().script(AFTER, 40))
    print(f"expected 11 scores, got: {answer}")
    return answer != "11"


run(main)
