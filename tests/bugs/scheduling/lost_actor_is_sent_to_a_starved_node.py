# Bug M3101: fixed.
"""A node dies while the only empty one has a tenth of its processor time. The lost actor was sent there. Right: it
shares a sound node with another actor."""

from tools.node_costs import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=1)
class Simulator:
    def node(self):
        return ray.get_runtime_context().get_node_id()


def main():
    *sound, starved = form(6, "--cpus", 2)
    actors = [
        Simulator.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node.id, soft=True)).remote()
        for node in sound
    ]
    assert get([actor.node.remote() for actor in actors]) == [node.id for node in sound]
    get(ray.remote(lambda: None).options(**starved.pin).remote())
    starve(starved, 0.1)
    time.sleep(10)
    sound[2].kill()
    get(actors[2].node.remote())
    return differs(starved.id in homes(), False)


run(main)
