# Bug S7004: fixed.
"""LOST state and ERROR. It takes one ordinary fault: a machine is shut down, which sends SIGTERM to every process on
it. That is what `reboot`, `poweroff` and a cloud's stop do to a node that was started from a shell, and systemd to a
unit without `KillMode=mixed`. Right: all three go on elsewhere. They do in the control, which sends SIGKILL to the
same processes: pulling the plug is safer than shutting down. It was first seen on a hundred nodes, when a rack was
shut down in that way.
"""

from tools.booting_nodes import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0, max_retries=0)
def work():
    time.sleep(8)
    return "done"


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, seconds=0):
        time.sleep(seconds)
        self.count += 1
        return self.count


def outcome(ref):
    try:
        return get(ref, 60)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def main():
    nodes = cluster(4)
    ray.init(address=f"{nodes[0].ip}:7733")
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy(nodes[3].id, soft=True))
    actors = [Counter.options(**there, **{option: 0}).remote() for option in ("max_restarts", "max_task_retries")]
    get([actor.add.remote() for actor in actors])
    refs = [work.options(**there).remote(), *(actor.add.remote(8) for actor in actors)]
    time.sleep(4)
    node = psutil.Process(nodes[3].process.pid)
    for process in [node, *node.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
    found = [outcome(ref) for ref in refs] + [outcome(actor.add.remote()) for actor in actors]
    print("the task, the two open calls and the two next calls gave", found)
    return found != ["done", 2, 2, 3, 3]


run(main)
