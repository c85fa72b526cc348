# Bug R1400: fixed.
"""The cluster is restarted from a shell in which one variable differs. Two actors had read it. One was silently rebuilt
with another state, and the other, which had shown the value, died."""

from tools.operating import *

BEFORE = """
import os

@ray.remote
class Rewards:
    total = 0
    def add(self, reward):
        self.total += reward * int(os.environ.get("REWARD_SCALE", "1"))
    def describe(self):
        return {"scale": os.environ.get("REWARD_SCALE")}
    def read(self):
        return self.total

quiet, telling = (Rewards.options(name=name, lifetime="detached").remote() for name in ("quiet", "telling"))
ray.get([actor.add.remote(1) for actor in (quiet, telling) for _ in range(5)])
print(ray.get(telling.describe.remote()))
"""


def main():
    os.environ["REWARD_SCALE"] = "10"
    cluster = Cluster().up()
    assert "'10'" in cluster.script(BEFORE)
    cluster.down()
    if not CONTROL:
        del os.environ["REWARD_SCALE"]
    cluster.up()
    totals = [
        last_line(cluster.script(f"print(ray.get(ray.get_actor({name!r}).read.remote()))", 40))
        for name in ("quiet", "telling")
    ]
    print(f"expected 50 and 50, got {totals}")
    return totals != ["50", "50"]


run(main)
