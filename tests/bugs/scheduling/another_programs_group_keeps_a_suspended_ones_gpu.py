# Bug G8: fixed.
"""A script's actor has the only GPU, and its groups the only camera and arm. Another program's groups and actor wait
for those, and are given them when the script's machine freezes. The script's next calls wait for as long as those
live. They should go on, and so should the others afterwards."""

from tools.placement import *

SCRIPT = """
    import sys
    import upwell as ray
    from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy as In

    @ray.remote(num_cpus=0)
    class Stage:
        steps = 0

        def step(self):
            self.steps += 1
            return self.steps

    ray.init(address=sys.argv[1])
    camera, arm = (ray.util.placement_group([{name: 1}]) for name in ("camera", "arm"))
    stages = Stage.options(num_gpus=1).remote(), Stage.options(scheduling_strategy=In(camera)).remote()
    move = ray.remote(lambda: "moved").options(num_cpus=0, resources={"arm": 1}, scheduling_strategy=In(arm))
    work = lambda: ray.get([*(stage.step.remote() for stage in stages), move.remote()])
    work()
    print(ray.get_runtime_context().get_node_id(), flush=True)
    input()
    print(*work(), flush=True)
"""


@ray.remote(num_cpus=0, lifetime="detached")
class Server:
    calls = 0

    def call(self):
        self.calls += 1
        return self.calls


def main():
    address = up(3)
    ray.init(address=address)
    join(address, "--cpus", 2, "--gpus", 1, "--resources", '{"camera": 1, "arm": 1}')
    script = driver(SCRIPT, address)
    node = script.stdout.readline().strip()
    gpu, arm = (ray.util.placement_group([{name: 1}], lifetime="detached") for name in ("GPU", "arm"))
    places = (
        dict(num_gpus=1, scheduling_strategy=seat(gpu)),
        dict(resources={"camera": 1}),
        dict(resources={"arm": 1}, scheduling_strategy=seat(arm)),
    )
    servers = [Server.options(**place).remote() for place in places]
    with paused(node, script.pid):
        get([server.call.remote() for server in servers], 60)
        # This may not be run twice, and lasts longer than a lender's room is kept for it at first.
        once = ray.remote(num_cpus=0, max_retries=0, scheduling_strategy=seat(arm))(lambda: time.sleep(13)).remote()
    print(file=script.stdin, flush=True)
    got = outcome(lambda: script.stdout.readline().strip(), 35)
    get(once)
    return differs([got, answer([server.call.remote() for server in servers], 30)], ["2 2 moved", [2, 2, 2]])


run(main)
