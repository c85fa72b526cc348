# Bug N2201: fixed.
"""A script has run tasks in placement groups that were made on another node, whose shard is then declared lost. Its
next tasks in them wait for ever. Each should end, in a result or an error."""

from tools.loopback_nodes import *
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(resources={"n2": 1})
class Planner:
    def reserve(self):
        return ray.util.placement_group([{"CPU": 0.25, "n4": 1}])


def outcome(ref):
    try:
        return get(ref, 0.5)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def main():
    nodes = Nodes(4, "--copies", "1")
    ray.init(nodes.at(3))
    planner = Planner.remote()
    works = []
    for _ in range(6):  # With one, it shows in about half of all runs.
        strategy = PlacementGroupSchedulingStrategy(get(planner.reserve.remote()))
        works.append(ray.remote(num_cpus=0.25, scheduling_strategy=strategy)(lambda: "done"))
        assert get(works[-1].remote()) == "done"
    if not CONTROL:
        nodes.kill(2)
        assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    time.sleep(3)
    ray.wait(refs := [work.remote() for work in works], num_returns=6, timeout=30)
    print(got := list(map(outcome, refs)), nodes.upwell("list", "tasks")[1], sep="\n")
    return "GetTimeoutError" in got


run(main)
