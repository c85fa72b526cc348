# Bug O295: fixed.
"""A Slurm job's second node is killed before it has begun to listen. It was not started again, so the script never
ran. It should be."""

import contextlib

from tools.commands import *


def node_of(task):
    for child in psutil.Process(task.pid).children():
        with contextlib.suppress(psutil.Error):
            if "node" in child.cmdline():
                return child


def main():
    program = script("count.py", "import ray; ray.init(); print(sum(node['Alive'] for node in ray.nodes()))")
    tasks = [srun_task(rank, 2, program) for rank in range(2)]
    deadline = time.monotonic() + 60
    while not (node := node_of(tasks[1])):
        assert time.monotonic() < deadline
    if not CONTROL:
        node.kill()
    return differs(finish(tasks[0], 30)[:2], (0, "2\n"))


run(main)
