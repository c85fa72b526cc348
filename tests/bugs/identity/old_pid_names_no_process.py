# Bug R3: fixed.
"""A task and an actor begin by setting their own priority, affinity and limits, by `os.getpid()`. Their replays were
given the old PID, which named no process, so the task raised and the actor died for good."""

import resource

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


def settle():
    pid = os.getpid()
    os.setpriority(os.PRIO_PROCESS, pid, os.getpriority(os.PRIO_PROCESS, pid))
    os.setpgid(pid, pid)
    os.kill(os.getppid(), 0)
    os.sched_getscheduler(pid)
    resource.prlimit(pid, resource.RLIMIT_NOFILE)
    for process in psutil.Process(), psutil.Process(pid):
        process.cpu_affinity(process.cpu_affinity())
    return process


@ray.remote(num_cpus=0)
class Counter:
    def __init__(self):
        settle()
        self.count = 0

    def add(self, count):
        self.count += count
        return self.count


@ray.remote
def work(counter):
    process = settle()
    for _ in range(60):
        assert process.is_running() and process.memory_info().rss
        count = ray.get(counter.add.remote(1))
        time.sleep(0.04)
    return count


def main():
    start()
    node = NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    counter = Counter.options(scheduling_strategy=node).remote()
    ref = work.options(scheduling_strategy=node).remote(counter)
    node = node_of("tasks", "work")
    wait_until(lambda: get(counter.add.remote(0)) >= 20)
    kill(node)
    return differs(answer(ref), 60)


run(main)
