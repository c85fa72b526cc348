# Bug F121: fixed.
"""A task's machine freezes between two stores to a shared map. The task is finished elsewhere, and the script stores a
later value. The worker thaws, and stores over that. Right: the later value stays."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def advance(path, pause):
    stage = np.memmap(path)
    stage[0] = 0
    pause()
    stage[0] = 1


def main():
    start()
    stage = np.memmap(path := folder("maps") / "stage", mode="w+", shape=1)
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    there = advance.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))
    done = there.remote(path, pause := Pause(DIR))
    worker, root = pause.wait(), psutil.Process(_pids[node])
    for process in [] if CONTROL else [root, worker]:
        process.suspend()
    pause.end()
    get(done, 100)
    stage[0] = 2
    worker.resume()
    until(lambda: stage[0] != 2, 5)
    return differs("the stage", int(stage[0]), 2)


run(main)
