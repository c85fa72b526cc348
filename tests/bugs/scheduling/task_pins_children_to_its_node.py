# Bug G1: fixed.
"""A task keeps its subtasks on its own node, with `get_node_id()` and `soft=False`. The node dies, and the task runs
again elsewhere, but fails with TaskUnschedulableError. It should finish."""

from tools.placement import *


@ray.remote(num_cpus=0)
def square(x):
    time.sleep(0.5)
    return x * x


@ray.remote
def total(count):
    beside_me = NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), soft=False)
    return sum(ray.get(square.options(scheduling_strategy=beside_me).remote(x)) for x in range(count))


def main():
    start(4)
    node = another_node()
    ref = total.options(scheduling_strategy=on(node)).remote(10)
    time.sleep(3)
    kill(node)
    return differs(answer(ref, 40), 285)


run(main)
