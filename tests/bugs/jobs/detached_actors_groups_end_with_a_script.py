# Bug S7201: fixed.
"""LOST, with no fault: a detached actor's descendants lose their placement groups, and the actors in them.

A detached service has a child actor, which makes a placement group and a counter in it. A task of the service makes
another. A few seconds after the script that made the service has ended, both groups are removed, and both counters
die with their state: "its placement group was removed". from-ray.md: "Descendants of a detached actor end with their
last handle, not with the job". A group that the service makes itself survives, and so does a counter in no group. In
the control it makes them all itself.

With `--caller`, the service is not detached, and its own script lives on. It makes the group itself, during a call
from a second script. When that second script ends, the group and its counter die.
"""

import subprocess
import sys
import time

from harness import CONTROL, get, ray, run, up

SHARED = """
import sys, upwell as ray
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

@ray.remote(num_cpus=0.1)
class Counter:
    count = 0
    def add(self):
        self.count += 1
        return self.count

def make():
    group = placement_group([{"CPU": 0.1}])
    return group, Counter.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()

@ray.remote(num_cpus=0)
class Pool:
    def make(self):
        self.made = make()
        return self.made

@ray.remote(num_cpus=0)
class Service:
    def start(self, is_direct):
        self.pool = Pool.remote()
        self.made = [make(), make()] if is_direct else ray.get([self.pool.make.remote(), ray.remote(make).remote()])
        return self.add()

    def add(self):
        def one(counter):
            try:
                return ray.get(counter.add.remote(), timeout=20)
            except ray.exceptions.RayError as error:
                return repr(error)
        return [one(counter) for _, counter in self.made]
"""


def main():
    ray.init(address=(address := up(3, 2)), namespace="lab")
    start = f"ray.init(address={address!r}, namespace='lab')\n"
    if "--caller" in sys.argv:
        exec(SHARED, names := {"__name__": "__main__"})
        service = names["Service"].options(name="service").remote()
        script = f"import upwell as ray\n{start}ray.get(ray.get_actor('service').start.remote(True))"
        get(service.start.remote(True)) if CONTROL else subprocess.run([sys.executable, "-c", script], check=True)
    else:
        script = f"ray.get(Service.options(name='service', lifetime='detached').remote().start.remote({CONTROL}))"
        subprocess.run([sys.executable, "-c", SHARED + start + script], check=True)
    time.sleep(12)
    got = get(ray.get_actor("service").add.remote(), 60)
    print(f"got {got}, expected [2, 2]")
    return got != [2, 2]


run(main)
