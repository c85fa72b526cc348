# Bug M1215: open.
# Symptom: "out of memory"
# Symptom: "got GetTimeoutError"
# Symptom: "got WorkerCrashedError"
# It needs cgroup v1.
"""A placement group has been put on a machine of 300 MB, since the large one was busy. Its task needs 400, and is
retried only there. Right: the bundle moves to the large machine, which is now idle."""

from tools.far_drivers import *
from upwell.util.placement_group import placement_group, remove_placement_group


def main():
    flags[1], flags[4] = ["--resources", '{"rig": 1, "large": 1}'], ["--resources", '{"rig": 1}']
    small_machines(2000, 2000, 2000, 2000 if CONTROL else 300)
    get((other := placement_group([{"rig": 1, "large": 1}])).ready())
    get((group := placement_group([{"rig": 1}])).ready())
    remove_placement_group(other)
    fill = ray.remote(num_cpus=0, resources={"rig": 1})(lambda: len(np.ones(400 << 20, np.uint8)) >> 20)
    return differs(outcome(fill.options(placement_group=group).remote()), 400)


run(main)
