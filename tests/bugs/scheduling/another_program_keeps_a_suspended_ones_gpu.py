# Bug G8: fixed.
"""A script's actor has the only GPU, and another program's actor is waiting for it. The script's machine freezes, and
the other is given the GPU. The script's next call waits for as long as that one lives. It should go on."""

from tools.placement import *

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


@ray.remote(num_gpus=1, num_cpus=0)
class Server:
    def ping(self):
        pass


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 1)
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    server = Server.options(lifetime="detached").remote()
    time.sleep(1)
    with paused(node, script.pid):
        time.sleep(20)
    print(file=script.stdin, flush=True)
    got = outcome(lambda: script.stdout.readline().strip(), 15)
    del server
    return differs(got, "2")


run(main)
