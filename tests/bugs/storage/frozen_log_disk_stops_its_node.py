# Bug M7099: fixed.
"""HANG, with one fault: while a volume that one task logs to is frozen, nothing on that task's node is answered. The
volume is not the node's own. It is frozen as `fsfreeze` does for a backup. An actor on that node, which uses no
file, answers no call for as long as that lasts (60 s here). `upwell status` calls the node ready, nothing is moved,
and there is no warning. Right: only the task that logs waits. In the control it logs to another disk. Known issues
admit a stall only for a write that fails, and end it after 30 s.
"""

from tools.small_disks import *

Affinity = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy


@ray.remote
def log_steps(path, seconds):
    end = time.time() + seconds
    with open(path, "a", buffering=1) as log:
        while time.time() < end:
            log.write("a step\n")
            time.sleep(0.01)


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    disk = ext4_disk("logs")
    start(3, 4)
    there = Affinity(ray.nodes()[1]["NodeID"], soft=True)
    counter = Counter.options(scheduling_strategy=there).remote()
    assert get(counter.add.remote()) == 1
    logger = log_steps.options(scheduling_strategy=there).remote(f"{SIDE if CONTROL else disk}/train.log", 5)
    time.sleep(3)
    with frozen(disk):
        time.sleep(1)
        began = time.time()
        got = attempt(lambda: ray.get(counter.add.remote()), 60)
        print(cli("status"))
    print(f"an actor that uses no file: {got!r} after {time.time() - began:.2f} s, expected 2")
    get(logger)
    return got != 2


run(main)
