# Bug M1806: fixed.
"""D5, E16, B2. No fault: `upwell down` and `upwell up`, as for a backup or an upgrade. Six actors with state hold all
six cores, and four more wait for one. After the restart some of the waiting ones have the cores, and actors that had
been answering never answer again. All ten are in one placement group, or with `--own-groups` each has its own, as
Tune's trials do. Right: the six go on. `--control` has none waiting."""

from tools.loopback_nodes import *
from upwell.util import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(num_cpus=1)
class Trial:
    steps = 0

    def step(self):
        self.steps += 1
        return self.steps


def main():
    cluster = Cluster().up()
    ray.init(cluster.address)
    shared = "--own-groups" not in sys.argv and placement_group([{"CPU": 2}] * 3)

    def trial():
        group = shared or placement_group([{"CPU": 1}])
        return Trial.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()

    running = [trial() for _ in range(6)]
    get([it.step.remote() for it in running])
    _waiting = [trial() for _ in range(0 if CONTROL else 4)]
    time.sleep(2)
    for restart in 1, 2, 3:
        cluster.down()
        cluster.up()
        _, late = ray.wait([it.step.remote() for it in running], num_returns=6, timeout=40)
        print(f"after restart {restart}, {len(late)} of 6 give no answer")
        if late:
            print(cluster.upwell("list", "actors")[1])
            return True


run(main)
