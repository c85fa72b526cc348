# Bug M770: fixed.
"""A script asks for eight groups of one core on six, gives each an actor or a task that has no retries, and ends. A
retained value has every handle. The work in two groups never runs, nor does the task that sums the results up."""

from tools.shared_folder import *

SCRIPT = """
import sys
import upwell as ray
from upwell.util.placement_group import placement_group

@ray.remote(num_cpus=1)
class Trial:
    def run(self, n):
        return n

ray.init(sys.argv[1])
trial = ray.remote(max_retries=0)(lambda n: n)
groups = [placement_group([{"CPU": 1}]) for _ in range(6 if sys.argv[2] == "True" else 8)]
actors = [Trial.options(placement_group=group).remote() for group in groups[::2]]
refs = [actor.run.remote(1) for actor in actors] + [trial.options(placement_group=it).remote(1) for it in groups[1::2]]
handles = ray.put((groups, actors))
ray.wait(refs, num_returns=6)
print(ray.remote(lambda *results: sum(results)).remote(*refs).hex())
"""


def main():
    address = up()
    total = subprocess.check_output([sys.executable, "-c", SCRIPT, address, str(CONTROL)], text=True, timeout=90)
    ray.init(address)
    return differs(answer(ray.ObjectRef.from_hex(total.strip()), 90), 6 if CONTROL else 8)


run(main)
