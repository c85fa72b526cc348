# Bug S4554: fixed.
"""6,000 queued tasks each ask for another amount of `memory`. The nodes' processor time grew with the square of their
number. Right: they cost at most three times as much as tasks that all ask for the same, as the control's do."""

from tools.node_costs import *

TASKS = 6000


@ray.remote
def square(x):
    return x * x


def main():
    nodes = form(3, "--cpus", 2)

    def run_all(step):
        with ray.batch():
            refs = [square.options(memory=1_000_000 + x * step).remote(x) for x in range(TASKS)]
        assert get(refs, 200) == [x * x for x in range(TASKS)]

    alike_s, unlike_s = cost_s(nodes, lambda: run_all(0)), cost_s(nodes, lambda: run_all(0 if CONTROL else 1000))
    print(f"the nodes worked for {unlike_s:.1f} s, against {alike_s:.1f} s when all tasks asked for the same")
    return unlike_s > 3 * alike_s


run(main)
