# Bug G8: fixed.
"""A script holds a placement group on the only GPU node, and its tasks have queued more for later. That node is
replaced. A group that was waiting is given its room, and the group that had it never runs again. The script should
finish."""

from tools.placement import *


@ray.remote(num_gpus=1, num_cpus=0)
class Trial:
    steps = 0

    def step(self):
        self.steps += 1
        return self.steps


@ray.remote
def prepare():
    return placement_group([{"GPU": 1}])


def main():
    address = up(4)
    ray.init(address=address)
    steady = list(harness._pids)
    node = join(address, "--cpus", 2, "--gpus", 1)
    group = get(prepare.options(scheduling_strategy=on(steady[-1])).remote())
    trial = Trial.options(scheduling_strategy=seat(group)).remote()
    get(trial.step.remote())
    later = get([prepare.options(scheduling_strategy=on(each)).remote() for each in steady])
    if not CONTROL:
        kill(node)
        join(address, "--cpus", 2, "--gpus", 1)
    return differs(answer(trial.step.remote(), 45), 2)


run(main)
