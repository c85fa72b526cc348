# Bug F121: fixed.
"""A machine freezes while a task keeps storing to a map, with no system call in between. It is finished elsewhere, and
the script stores a later value. The worker thaws, and stores over that. Right: the later value stays."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def keep_storing(path):
    stage = np.memmap(path)
    while not stage[-1]:
        for _ in range(1000):
            stage[0] = 1


def main():
    start()
    stage = np.memmap(path := folder("maps") / "stage", mode="w+", shape=40 << 20)
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    done = keep_storing.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(path)
    assert until(lambda: stage[0], 60)
    root = psutil.Process(_pids[node])
    workers = [] if CONTROL else root.children(recursive=True)
    for process in workers and [*workers, root]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    stage[-1] = 1
    get(done, 100)
    stage[0] = 2
    for process in workers:  # They wake first, as they may.
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    until(lambda: stage[0] != 2, 2)
    return differs("the stage", int(stage[0]), 2)


run(main)
