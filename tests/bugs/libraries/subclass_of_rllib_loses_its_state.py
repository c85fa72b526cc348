# Bug G11: fixed.
"""A program makes an actor of its own, whose class inherits from RLlib's `ReplayBuffer`. No library looks after it.
Its node dies, and it is dead for good. It should be recovered, as any other actor is. Needs Ray's libraries."""

from pathlib import Path

from tools.placement import *

PROGRAM = """
    import sys
    import ray
    from ray.rllib.policy.sample_batch import SampleBatch
    from ray.rllib.utils.replay_buffers import ReplayBuffer
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

    @ray.remote
    class Experience(ReplayBuffer):
        def remember(self, reward):
            self.add(SampleBatch({"rewards": [reward]}))
            return len(self)

    ray.init(address=sys.argv[1])
    node = next(each["NodeID"] for each in ray.nodes() if each["NodeID"] != ray.get_runtime_context().get_node_id())
    buffer = Experience.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(100)
    ray.get([buffer.remember.remote(reward) for reward in range(5)])
    print(node, flush=True)
    input()
    try:
        print(ray.get(buffer.remember.remote(5), timeout=60))
    except Exception as error:
        print(type(error).__name__)
"""


def main():
    installed = Path(ray.__file__).parents[2] / "build" / "ray"
    folders = [
        *map(str, sorted(installed.glob("2.*"))[-1:] + list(installed.glob("common"))),
        os.environ.get("PYTHONPATH"),
    ]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, folders))
    address = up(4)
    script = os.path.join(folder_with({"program.py": textwrap.dedent(PROGRAM)}), "program.py")
    program = subprocess.Popen(
        [UPWELL, "run", script, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    kill(program.stdout.readline().strip())
    return differs(program.communicate("\n", 90)[0].strip(), "6")


run(main)
