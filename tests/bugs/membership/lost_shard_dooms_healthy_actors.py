# Bug R1214: fixed.
"""A shard is declared lost. An actor on another node had a call queued whose argument was the result of a task that ran
there, so that call fails. The actor goes on answering. At its next recovery, however much later (here one worker
crash), it dies for good, though it never had a byte of the lost shard and its replay would be exact. (`--copies 1`
keeps the case small.)

Promise: B7, D1; the specification's list of what a lost shard takes has only what was made or ran there. Right answer:
it counts on. `--control` cancels the task, so the calls meet another error, before the shard is lost."""

from tools.loopback_nodes import *


@ray.remote(resources={"n4": 1})
class Learner:
    count = 0

    def add(self, batch=None):
        self.count += 1
        return self.count, os.getpid()


def main():
    nodes = Nodes(4, "--copies", "1")
    ray.init(nodes.at(1))
    actors = [Learner.remote()]
    rollout = ray.remote(resources={"n2": 1})(lambda: time.sleep(500)).remote()
    calls = [actors[0].add.remote(rollout)]
    time.sleep(2)
    if CONTROL:
        ray.cancel(rollout, force=True)
        ray.wait(calls, timeout=30)
    nodes.kill(2)
    assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    print("after the loss:", before := get([actor.add.remote() for actor in actors]))
    time.sleep(5)
    for _, pid in before:
        os.kill(pid, signal.SIGKILL)
    counts = []
    for actor in actors:
        try:
            counts.append(get(actor.add.remote())[0])
        except ray.exceptions.RayError as error:
            counts.append(type(error).__name__)
    print("after a crash of its worker:", counts, "expected [2]")
    return counts != [2]


run(main)
