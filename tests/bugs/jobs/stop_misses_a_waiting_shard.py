# Bug O2753: fixed.
"""A job's task has started a learner on another machine. That machine and its shard's other copies are down when the
job is stopped. `upwell stop` says "The script has been stopped" and exits with 0, but when they return the job's work
goes on for good. It should stay stopped, or the command should fail, and work when it is run again."""

from tools.loopback_nodes import *

JOB = """
import time, upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On

@ray.remote
def learn():
    while True:
        with ray.unrecorded(saves=False), open({steps!r}, "a") as file:
            file.write(".")
        time.sleep(0.1)

@ray.remote(num_cpus=0)
def begin():
    ray.get(learn.options(scheduling_strategy=On({node!r}, soft=True)).remote())

ray.get(begin.options(scheduling_strategy=On({node!r}, soft=True)).remote())
"""


def has_left_nothing(status, text):
    """If a backup returns first, the learner is sent to a node that has heard of the stop, and ends there."""
    print(status, text)
    return status == 0 or (status == 1 and "there is nothing to stop" in text and "It was stopped" in text)


def main():
    cluster, steps = Nodes(5, "--copies", 2), WORK / "steps"
    copies = {
        int(it["home"], 16): {int(n, 16) for n in [it["home"], *it["backups"]]} for it in cluster.status()["shards"]
    }
    node, down = next((n, held) for n, held in copies.items() if not held & copies[1])
    Path("job.py").write_text(JOB.format(steps=str(steps), node=f"{node:08x}"))
    job = cluster.upwell("submit", "job.py", address=cluster.at(1))[1].split()[0]
    assert until(steps.exists, 90)
    cluster.kill(*down)
    print(said := cluster.upwell("stop", job))
    [cluster.start(n) for n in down]
    assert cluster.settled(2)
    if said[0] != 0:
        assert "no living copy" in said[1]
        assert until(lambda: has_left_nothing(*cluster.upwell("stop", job)))
    time.sleep(2)
    before = len(steps.read_text())
    time.sleep(2)
    return differs(f"{len(steps.read_text()) - before} more steps", "0 more steps")


run(main)
