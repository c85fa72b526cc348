# Bug O7605: fixed.
"""No fault, default settings. A job has ended, and has left an actor in an endless loop on both CPUs. The next job
makes a detached actor (or, with `--group`, a detached placement group) that needs them. The ended job is never
parked for it, so it waits for an hour. With `--restart` nothing is detached, but the old actor has
recovery="restart" and a custom resource, as it might a GPU. Right: the next job ends, as before S7001's fix, and as
with `--linger-s 10` (the control).
"""

from harness import *

FIRST = """
import sys, time
import upwell as ray

@ray.remote(num_cpus=2, resources={"card": 1}, **({"recovery": "restart"} if "--restart" in sys.argv else {}))
class Simulator:
    def ready(self):
        pass
    def loop(self):
        while True:
            time.sleep(0.2)

simulator = Simulator.remote()
ray.get(simulator.ready.remote())
simulator.loop.remote()
"""
SECOND = """
import sys
import upwell as ray
from upwell.util.placement_group import placement_group

@ray.remote(num_cpus=2)
class Service:
    def ready(self):
        pass

if "--group" in sys.argv:
    ray.get(placement_group([{"CPU": 2}], name="room", lifetime="detached").ready())
elif "--restart" in sys.argv:
    ray.get(Service.options(resources={"card": 1}).remote().ready.remote())
else:
    ray.get(Service.options(name="service", lifetime="detached").remote().ready.remote())
"""


def wait_for(name, source):
    Path(DIR, name).write_text(source)
    job = cli("submit", *["--linger-s", 10] * CONTROL, f"{DIR}/{name}", *sys.argv[1:]).strip()
    status = subprocess.call(["timeout", "75", UPWELL, "wait", "--dir", DIR, job])
    status and print(cli("explain", job))
    return status


def main():
    up(1, 2, "--resources", '{"card": 1}')
    assert wait_for("first.py", FIRST) == 0
    return differs(wait_for("second.py", SECOND), 0)


run(main)
