# Bug S7005: fixed.
"""LOST state, and an ERROR in place of a result. No fault: only the upgrade from 0.2.0, as the changelog describes
it. An actor and an unfinished task have each made a `ray.util.queue.Queue`. Afterwards the actor is dead for good,
with all that it had acknowledged, and the task raises NondeterminismError ("its call number 1, to _QueueActor, was
different"). A submitted script goes on, with that warning. Work that has taken a snapshot since it made the queue is
spared. With `--control` 0.2.0 is stopped and started, and both go on.
"""

from tools.upgradable import *

BEFORE = """
import os, time
from upwell.util.queue import Queue

@ray.remote(num_cpus=0)
class Learner:
    def __init__(self):
        self.batches, self.scores = Queue(), []
    def record(self, score):
        self.scores.append(score)
        return len(self.scores)

@ray.remote
def simulate():
    with ray.unrecorded():
        open("began", "w").close()
        while not os.path.exists("upgraded"):
            time.sleep(0.1)

@ray.remote
def produce():
    batches = Queue()
    batches.put("batch")
    ray.get(simulate.remote())
    return batches.get()

learner = Learner.options(name="learner", lifetime="detached").remote()
ray.get([learner.record.remote(score) for score in range(10)])
task = produce.remote()
print(task.hex())
"""


def main():
    cluster = Upgradable().up()
    task = last_line(cluster.script(BEFORE))
    assert until(Path("began").exists)
    cluster.upgrade()
    Path("upgraded").touch()
    scores = last_line(cluster.script("print(ray.get(ray.get_actor('learner').record.remote(10)))", 40))
    result = last_line(cluster.script(f"print(ray.get(ray.ObjectRef.from_hex({task!r})))", 40))
    print(f"the actor should give 11: {scores}\nthe task should give batch: {result}")
    return (scores, result) != ("11", "batch")


run(main)
