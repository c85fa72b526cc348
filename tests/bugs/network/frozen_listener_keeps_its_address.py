# Bug F293: fixed.
"""One actor listens on an abstract Unix address, and one on a fixed port. Their node freezes, and they die in their
replays on the same machine, since the addresses are in use. They should keep their state."""

import socket

import harness
from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On


@ray.remote(num_cpus=0)
class Listener:
    def __init__(self, family, address):
        self.socket, self.count = socket.socket(family), 0
        self.socket.bind(address)
        self.socket.listen()

    def step(self):
        self.count += 1
        return self.count


def main():
    start(4, 2)
    here = ray.get_runtime_context().get_node_id()
    doomed = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    with socket.create_server(("127.0.0.1", 0)) as free:
        addresses = {socket.AF_UNIX: f"\0{DIR}", socket.AF_INET: free.getsockname()}
    actors = [Listener.options(scheduling_strategy=On(doomed, soft=True)).remote(*it) for it in addresses.items()]
    get([actor.step.remote() for actor in actors])
    if not CONTROL:
        root = psutil.Process(harness._pids[doomed])
        for process in [root, *root.children(recursive=True)]:
            process.suspend()
    return differs([answer(ref, 20) for ref in [actor.step.remote() for actor in actors]], [2] * 2)


run(main)
