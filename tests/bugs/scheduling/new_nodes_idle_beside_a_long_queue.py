# Bug S4550: fixed.
# It takes a minute or so.
# It needs spare cores.
"""1,500 tasks are queued on four nodes, and eight more join. The new ones soon stood idle, while one worked through
hundreds of tasks alone. Right: the second half of the tasks take at most twice as long as all the cores need for
them. The control has all twelve nodes from the start."""

from collections import Counter

from tools.node_costs import *

TASKS, TASK_S, CORES = 1500, 0.2, 24


@ray.remote
def nap(x):
    time.sleep(TASK_S)
    return x, ray.get_runtime_context().get_node_id(), time.time()


def main():
    form(12 if CONTROL else 4, "--cpus", 2)
    with ray.batch():
        refs = [nap.remote(x) for x in range(TASKS)]
    time.sleep(3)
    for _ in range(0 if CONTROL else 8):
        Node("--cpus", 2)
    got, where, ends = zip(*get(refs, 200))
    assert got == tuple(range(TASKS))
    took_s, ideal_s = max(ends) - np.median(ends), TASKS / 2 * TASK_S / CORES
    print(f"the second half took {took_s:.0f} s, where {ideal_s:.0f} would do; the nodes ran {Counter(where)}")
    return took_s > 2 * ideal_s


run(main)
