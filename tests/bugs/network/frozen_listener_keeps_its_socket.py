# Bug F293: fixed.
"""Actors listen on a Unix socket in a temporary folder of their own. Their node freezes, and they died in their
replays, since the address was in use. They should keep their state."""

import socket

import harness
from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On


@ray.remote(num_cpus=0)
class Listener:
    def __init__(self):
        self.socket, self.count = socket.socket(socket.AF_UNIX), 0
        self.socket.bind(os.path.join(tempfile.mkdtemp(), "socket"))
        self.socket.listen()

    def step(self):
        self.count += 1
        return self.count


def main():
    start(4, 2)
    here = ray.get_runtime_context().get_node_id()
    doomed = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    actors = [Listener.options(scheduling_strategy=On(doomed, soft=True)).remote() for _ in range(2)]
    get([actor.step.remote() for actor in actors])
    if not CONTROL:
        root = psutil.Process(harness._pids[doomed])
        for process in [root, *root.children(recursive=True)]:
            process.suspend()
    return differs([answer(actor.step.remote()) for actor in actors], [2] * 2)


run(main)
