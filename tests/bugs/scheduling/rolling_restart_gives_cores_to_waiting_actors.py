# Bug M1806: fixed.
"""D18, D27, B2. No fault: a rolling restart by SIGTERM, one node at a time. Six actors with state hold all six cores,
and four more wait for one. They ask for nothing but a core. When a drained node returns, waiting actors take its cores,
and those that it had handed over never answer again. Each has a placement group of its own, as Tune's trials do, or
with `--no-groups` none. Right: the six go on. `--control` has none waiting."""

from tools.loopback_nodes import *
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(num_cpus=1)
class Trial:
    steps = 0

    def step(self):
        self.steps += 1
        return self.steps


def trial():
    if "--no-groups" in sys.argv:
        return Trial.remote()
    group = ray.util.placement_group([{"CPU": 1}])
    return Trial.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()


def main():
    nodes = Nodes(3)
    ray.init(nodes.at(1))
    running = [trial() for _ in range(6)]
    get([it.step.remote() for it in running])
    _waiting = [trial() for _ in range(0 if CONTROL else 4)]
    time.sleep(2)
    for n in 3, 2, 1, 3, 2, 1:
        nodes.processes[n].terminate()
        assert nodes.processes[n].wait(60) == 0
        nodes.start(n)
        assert nodes.settled()
        _, late = ray.wait([it.step.remote() for it in running], num_returns=6, timeout=40)
        print(f"after the restart of node {n}, {len(late)} of 6 give no answer")
        if late:
            return True


run(main)
