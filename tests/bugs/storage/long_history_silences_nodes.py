# Bug U5: fixed.
# It runs alone.
# It times nodes, and needs about 7 GB.
"""A task reads 600 files of 1 MB, and reports each to an actor. Then its node dies. Moving its history stalls the
healthy nodes, which are declared dead in turn. Only the one node should be lost. To save memory the failure timeout
is 1 s: the usual one takes 1,100 files."""

from tools.hosts import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

FILES = 600


@ray.remote(num_cpus=0)
class Progress:
    files, is_wanted = 0, False

    def add(self, files):
        self.files += files
        return self.files

    def want(self, now=False):
        self.is_wanted |= now
        return self.is_wanted


@ray.remote(num_cpus=0)
class Bystander:
    def pid(self):
        return os.getpid()


@ray.remote
def scan(folder, progress):
    size = 0
    for number in range(FILES):
        with open(f"{folder}/{number}", "rb") as file:
            size += len(file.read())
        ray.get(progress.add.remote(1))
    while not ray.get(progress.want.remote()):
        time.sleep(0.3)
    return size


def main():
    start(4, 2, "--failure-timeout-s", 1)
    os.mkdir(folder := f"{DIR}/data")
    for number in range(FILES):
        with open(f"{folder}/{number}", "wb") as file:
            file.write(os.urandom(1_000_000))
    progress = Progress.remote()
    ref = scan.remote(folder, progress)
    assert wait_until(lambda: get(progress.add.remote(0)) == FILES, 90)
    victim = node_of("tasks", "scan")
    others = [node["NodeID"] for node in ray.nodes() if victim not in node["NodeID"]]
    bystanders = [
        Bystander.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=False)).remote()
        for node in others
    ]
    processes = [psutil.Process(pid) for pid in get([each.pid.remote() for each in bystanders])]
    assert len(processes) == 3
    kill(victim)
    progress.want.remote(True)
    lost = lambda: sum(not process.is_running() for process in processes)
    attempt(lambda: wait_until(lambda: lost() or ray.wait([ref], timeout=0)[0], 60), 60)
    if lost():
        return differs(f"{lost()} healthy node(s) that lost their workers", "none")
    return differs(attempt(lambda: ray.get(ref), 10), FILES * 1_000_000)


run(main)
