# Bug S7214: fixed.
"""HANG, with no fault. A script reserves the cluster's cores in a named group, submits two plain tasks, which queue
behind it, and ends. The group is kept for those tasks, so neither ever ends. The tasks should run, as in the control,
where the group has no name. With `--actors` two named actors hold the cores in its place.
"""

from harness import *

SCRIPT = """
import sys
import upwell as ray
from upwell.util.placement_group import placement_group

address, folder, name, *actors = sys.argv[1:]
ray.init(address)

@ray.remote
def evaluate(i):
    open(f"{folder}/{i}", "w").close()

@ray.remote(num_cpus=2)
class Learner:
    pass

if actors:
    learners = [Learner.options(name=f"{name}{i}" if name else None).remote() for i in range(2)]
    ray.get([it.__ray_ready__.remote() for it in learners])
else:
    group = placement_group([{"CPU": 1}] * 4, name=name)
    ray.get(group.ready())
refs = [evaluate.remote(i) for i in range(2)]
"""


def main():
    address, folder = up(2, 2), new_scratch()
    words = "" if CONTROL else "learners", *["actors"] * ("--actors" in sys.argv)
    subprocess.run([sys.executable, "-c", SCRIPT, address, folder, *words], check=True)
    ray.init(address)
    began, seconds = time.monotonic(), 60
    until(lambda: len(os.listdir(folder)) == 2, seconds)
    ran = bool(ray.wait([ray.remote(lambda: 1).remote()], timeout=10)[0])
    print(
        f"after {time.monotonic() - began:.0f} s: tasks done {os.listdir(folder)}, the next program's task ran: {ran}"
    )
    return len(os.listdir(folder)) != 2 or not ran


run(main)
