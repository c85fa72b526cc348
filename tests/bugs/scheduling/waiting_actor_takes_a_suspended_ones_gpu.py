# Bug G8: fixed.
"""A script makes two actors for one GPU, and will kill the first when it has done with it. The script's machine
freezes for 20 s. The second actor is given the GPU meanwhile, and the first never answers again. The script should
go on as it would have."""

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
    evaluate = Stage.remote()
    print(ray.get_runtime_context().get_node_id(), flush=True)
    input()
    trained = ray.get(train.step.remote())
    ray.kill(train)
    print(trained, ray.get(evaluate.step.remote()), flush=True)
"""


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 1)
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    with paused(node, script.pid):
        time.sleep(20)
    print(file=script.stdin, flush=True)
    return differs(outcome(lambda: script.stdout.readline().strip(), 25), "2 1")


run(main)
