# Bug M2805: fixed.
# It needs cgroup v1.
"""No machine fails. Three actors each reserve a machine's `memory`, and a fourth waits for room. A neighbour that has
reserved none takes much for a moment, so one of the three is killed, once. It is sent on to a machine whose memory is
all reserved, and the waiting actor takes its own. It never answers again."""

from tools.small_memory import *


@ray.remote(num_cpus=0)
class Model:
    def __init__(self, mb):
        self.weights, self.steps = np.ones(mb * MB, np.uint8), 0

    def step(self, mb=0):
        self.steps += len(np.ones(mb * MB + 1, np.uint8)) > 0
        return self.steps

    def where(self):
        return int(ray.get_runtime_context().get_node_id(), 16), os.getpid()


def main():
    boxes = [Box(number, 1000) for number in (1, 2, 3)]
    connect(form(boxes), boxes[0])
    learner, other = [Model.options(memory=680 * MB).remote(mb) for mb in (600, 1)]
    third = Model.options(memory=680 * MB).remote(1)
    get([third.step.remote(), learner.step.remote(), other.step.remote()])
    node, pid = get(learner.where.remote())
    waiting = Model.options(memory=680 * MB).remote(1)
    get((neighbour := Model.options(resources={f"m{node}": 1}).remote(1)).step.remote())
    os.kill(pid, signal.SIGKILL) if CONTROL else get(neighbour.step.remote(450))
    got = answer(learner.step.remote())
    print("kills", [box.kills() for box in boxes], "the waiting one:", answer(waiting.step.remote(), 1))
    return differs(got, 2)


run(main)
