# Bug U7128: fixed.
"""TWICE, silent. No fault. Four calls of one threaded actor meet the same bug, and the job is listed as paused by
one error. One `upwell resume --run FILE`, whose file is `self.rate /= 2`, says "It has been run". The rate is then
1/16. It should be 1/2. With `--control` only one call has raised, and it is.
"""

from tools.operators_cluster import *

SCRIPT = f"""
import upwell as ray

@ray.remote(max_concurrency=4)
class Learner:
    def __init__(self):
        self.rate = 1.0
    def update(self):
        if self.rate == 1.0:
            raise FloatingPointError("the loss is NaN")
        return self.rate

learner = Learner.remote()
print(ray.get([learner.update.remote() for _ in range({1 if CONTROL else 4})])[0])
"""


def main():
    cluster = Cluster().up()
    cluster.must("submit", "--name", "job", "--pause-on-error", write("train.py", SCRIPT))
    assert cluster.reaches("job", "paused")
    time.sleep(5)
    print(cluster.must("resume", "job", "--run", write("halve.py", "self.rate /= 2")))
    time.sleep(3)
    cluster.must("resume", "job")
    rate = last_line(cluster.must("wait", "job"))
    print(f"expected 0.5, got {rate}")
    return rate != "0.5"


run(main)
