# Bug M7102: fixed.
"""A broken promise, with no fault: cancelling a long queue of actor calls freezes the actor's whole node. A task has
queued 60,000 calls for a slow actor, and is cancelled. Another actor on that node then answers nothing for tens of
seconds, and the node is not declared dead, so nothing moves. The time grows as the square of the queue. A loop of
`ray.cancel` over the calls' refs does the same. `ray.kill` (the control) fails the same calls in about a second.
"""

from tools.measured_nodes import *

CALLS = 60_000


@ray.remote
class Learner:
    def learn(self, number):
        time.sleep(0.01)


@ray.remote
class Bystander:
    def ping(self):
        pass


@ray.remote
def feed(learner):
    refs = [learner.learn.remote(number) for number in range(CALLS)]
    open(f"{DIR}/fed", "w").close()
    ray.get(refs)


def main():
    nodes = cluster(4)
    learner, bystander = Learner.options(**nodes[1].near()).remote(), Bystander.options(**nodes[1].near()).remote()
    get(bystander.ping.remote())
    feeding = feed.options(**nodes[2].near()).remote(learner)
    assert wait_until(lambda: os.path.exists(f"{DIR}/fed"), 60)
    time.sleep(5)
    before_s, longest_s, end_s = nodes[1].cpu_s(), 0, time.monotonic() + 150
    ray.kill(learner) if CONTROL else ray.cancel(feeding)
    behind = learner.learn.remote(0)
    while time.monotonic() < end_s and not ray.wait([behind], timeout=0.1)[0]:
        began_s = time.monotonic()
        ray.wait([bystander.ping.remote()], timeout=max(1, end_s - began_s))
        longest_s = max(longest_s, time.monotonic() - began_s)
    spent_s = nodes[1].cpu_s() - before_s
    print(f"another actor was silent for {longest_s:.1f} s, and its node spent {spent_s:.1f} s of processor time")
    return longest_s > 5 and spent_s > 8


run(main)
