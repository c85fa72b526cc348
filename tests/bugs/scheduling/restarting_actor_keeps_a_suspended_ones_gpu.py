# Bug G8: fixed.
"""A script's actor has the only two GPUs. Another program's, with `recovery="restart"`, waits for one, and its group,
with a task that may not be retried, for the other. The script's machine freezes. If they are given the GPUs, its next
call waits for as long as they live. It should go on. They should have the GPUs that are really free: a new node's, and
the script's once it has ended."""

from tools.placement import *

SCRIPT = """
    import sys
    import upwell as ray

    @ray.remote(num_gpus=2, num_cpus=0)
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


@ray.remote(num_gpus=1, num_cpus=0, max_retries=0)
def outlive(path):
    while not os.path.exists(path):
        time.sleep(0.1)


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 2)
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    server, group = Server.remote(), placement_group([{"GPU": 1}])
    inside = ray.util.scheduling_strategies.PlacementGroupSchedulingStrategy(group)
    task = outlive.options(scheduling_strategy=inside).remote(f"{DIR}/ended")
    with paused(node, script.pid):
        get(group.ready(), 60)
        ray.wait([ping := server.ping.remote()], timeout=5)
        join(address, "--cpus", 1, "--gpus", 1)
        get(ping, 60)
    print(file=script.stdin, flush=True)
    if differs(outcome(lambda: script.stdout.readline().strip(), 15), "2"):
        return True
    open(f"{DIR}/ended", "w").close()
    return differs(outcome(lambda: get(task, 60), 60), None)


run(main)
