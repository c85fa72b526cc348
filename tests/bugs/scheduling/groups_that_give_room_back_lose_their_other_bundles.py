# Bug G71: fixed.
# It takes a minute or so.
"""Two groups take the GPU of a script whose machine is frozen, and give it back. Each has a bundle elsewhere, with
an actor that could not be brought back. After 30 s one loses that too. Both actors should keep their state."""

from tools.placement import *

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(num_gpus=1, num_cpus=0)
    class Stage:
        def step(self):
            return "stepped"

    ray.init(address=sys.argv[1])
    train = Stage.remote()
    ray.get(train.step.remote())
    print(ray.get_runtime_context().get_node_id(), flush=True)
    input()
    print(ray.get(train.step.remote()), flush=True)
    input()
"""


@ray.remote(num_cpus=0, resources={"arm": 1}, recovery="restart", lifetime="detached")
class Server:
    calls = 0

    def call(self):
        self.calls += 1
        return self.calls


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 1)
    join(address, "--cpus", 2, "--resources", '{"arm": 2}')
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    groups = [placement_group([{"GPU": 0.5}, {"arm": 1}], lifetime="detached") for _ in range(2)]
    servers = [Server.options(scheduling_strategy=seat(group, 1)).remote() for group in groups]
    with paused(node, script.pid):
        get([server.call.remote() for server in servers], 60)
    print(file=script.stdin, flush=True)
    got = outcome(lambda: script.stdout.readline().strip(), 20)
    time.sleep(33)
    return differs([got, answer([server.call.remote() for server in servers], 10)], ["stepped", [2, 2]])


run(main)
