# Bug G8: fixed.
"""A script's machine freezes, and its actor's room goes to another program's actor, which must give it back. That one
met no failure, yet its worker was just ended, and it died of noise that no replay repeats. It should keep its state."""

from tools import unseen
from tools.placement import *

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(resources={"camera": 1}, num_cpus=0)
    class Stage:
        steps = 0

        def step(self):
            self.steps += 1
            return self.steps

    ray.init(address=sys.argv[1])
    train = Stage.remote()
    ray.get(train.step.remote())
    print(ray.get_runtime_context().get_node_id(), flush=True)
    input()
    print(ray.get(train.step.remote()), flush=True)
"""


@ray.remote(resources={"camera": 1}, num_cpus=0)
class Server:
    def __init__(self):
        self.noise = unseen.noise(8).hex()

    def read(self):
        return self.noise


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--resources", '{"camera": 1}')
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    server = Server.options(lifetime="detached").remote()
    with paused(node, script.pid):
        noise = get(server.read.remote(), 60)
    print(file=script.stdin, flush=True)
    got = outcome(lambda: script.stdout.readline().strip(), 15)
    return differs([got, outcome(lambda: get(server.read.remote()), 30)], ["2", noise])


run(main)
