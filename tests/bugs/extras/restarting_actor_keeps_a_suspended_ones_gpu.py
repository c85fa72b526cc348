# Bug G8: open.
# Symptom: "got no answer in 15 s, expected"
"""A script's actor has the only GPU, and another program's, with `recovery="restart"`, waits for it. The script's
machine freezes, and the other is given the GPU. The script's next call waits for as long as that one lives. It should
go on."""

from _tools import *

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(num_gpus=1, num_cpus=0)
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


@ray.remote(num_gpus=1, num_cpus=0, recovery="restart", lifetime="detached")
class Server:
    def ping(self):
        pass


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 1)
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    server = Server.remote()
    with paused(node, script.pid):
        get(server.ping.remote(), 60)
    print(file=script.stdin, flush=True)
    return differs(outcome(lambda: script.stdout.readline().strip(), 15), "2")


run(main)
