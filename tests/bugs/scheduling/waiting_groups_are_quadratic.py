# Bug M7111: fixed.
"""A broken promise, with no fault: each placement group that ends costs time for every group that is waiting. A
sweep asks for 3,000 one-core groups at once, on six cores, and then removes them. That takes the nodes 15 to 21 ms
of processor time for each group. Asked for a hundred at a time (the control), each takes 3 to 7. With 10,000
waiting, to remove one and have the next ready took 144 ms, where it took 9 ms with 300 (measured once).
"""

from tools.measured_nodes import *
from upwell.util.placement_group import placement_group, remove_placement_group


def cost_ms(nodes, count, at_once):
    before_s = sum(node.cpu_s() for node in nodes)
    for _ in range(count // at_once):
        with ray.batch():
            groups = [placement_group([{"CPU": 1}]) for _ in range(at_once)]
            ready = [group.ready() for group in groups]
        ray.wait(ready, timeout=30)
        for group in groups:
            remove_placement_group(group)
    return (sum(node.cpu_s() for node in nodes) - before_s) / count * 1e3


def main():
    nodes = cluster(3)
    few_ms, many_ms = cost_ms(nodes, 500, 100), cost_ms(nodes, 3000, 100 if CONTROL else 3000)
    print(f"the nodes' processor time for each group: {few_ms:.1f} ms among few, {many_ms:.1f} ms in the sweep")
    return many_ms > 2.5 * few_ms


run(main)
