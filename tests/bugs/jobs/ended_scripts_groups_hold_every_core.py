# Bug M770: fixed.
"""A script asks for eight groups of one core on six, calls `ready` on each, submits a task to each, and ends. Two of
its tasks never run, nor does a later script's. All should."""

from tools.shared_folder import *

SCRIPT = """
import sys
import upwell as ray
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

ray.init(sys.argv[1])
trial = ray.remote(lambda n: n)
groups = [placement_group([{"CPU": 1}]) for _ in range(8)]
ready = [group.ready() for group in groups if sys.argv[2] == "False"]
refs = [trial.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote(n)
        for n, group in enumerate(groups)]
ray.wait(refs, num_returns=6)
print(*(ref.hex() for ref in refs))
"""


def main():
    address = up()
    ids = subprocess.run(
        [sys.executable, "-c", SCRIPT, address, str(CONTROL)], stdout=subprocess.PIPE, text=True, check=True, timeout=60
    ).stdout.split()
    ray.init(address)
    later = answer(ray.remote(lambda: "done").remote(), 45)
    return differs((later, answer([ray.ObjectRef.from_hex(id) for id in ids], 10)), ("done", list(range(8))))


run(main)
