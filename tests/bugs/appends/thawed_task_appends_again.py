# Bug F1: fixed.
"""A task appends 20 lines by `os.write`. Its machine freezes half way, and the task is finished elsewhere. The machine
thaws, and the first attempt appends again. Right: the file has each line once."""

from pathlib import Path

from harness import *
from harness import _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

LINES = 20


@ray.remote
def append(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for number in range(LINES):
        os.write(descriptor, b"%d\n" % number)
        time.sleep(0.1)
    os.close(descriptor)


def main():
    start()
    path = Path(DIR, "lines")
    path.touch()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    done = append.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(path)
    assert until(lambda: len(path.read_text().split()) >= 5)
    root = psutil.Process(_pids[node])
    machine = [] if CONTROL else [*root.children(recursive=True), root]
    for process in machine:
        process.suspend()
    get(done)
    for process in machine:
        if process is root:  # The workers wake first, as they may.
            until(lambda: len(path.read_text().split()) > LINES, 1)
        process.resume()
    return differs(list(map(int, path.read_text().split())), list(range(LINES)))


run(main)
