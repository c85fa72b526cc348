# Bug K291: fixed.
# It needs spare cores.
"""An actor pins itself to some cores, lowers its priority, or gives up root in its constructor. Its node is drained.
It comes back on all cores, at the usual priority, as root. It should keep what it set."""

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On


@ray.remote(num_cpus=0)
class Careful:
    def __init__(self, what):
        self.what, self.batches = what, (number for number in range(9))  # As most real actors, it has no pickle.
        if what == "cores":
            os.sched_setaffinity(0, {0, 1})
        elif what == "policy":
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        elif what == "priority":
            os.setpriority(os.PRIO_PROCESS, 0, 17)
        elif what == "group":
            os.setgid(1234)
        else:
            os.setuid(1234)

    def tell(self):
        return dict(
            cores=lambda: len(os.sched_getaffinity(0)),
            policy=lambda: os.sched_getscheduler(0),
            priority=lambda: os.getpriority(os.PRIO_PROCESS, 0),
            group=os.getgid,
            user=os.getuid,
        )[self.what]()


def main():
    start(4, 2)
    here = ray.get_runtime_context().get_node_id()
    doomed = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    there = Careful.options(scheduling_strategy=On(doomed, soft=True))
    actors = {what: there.remote(what) for what in ("cores", "policy", "priority", "group", "user")}
    before = {what: answer(actor.tell.remote()) for what, actor in actors.items()}
    get([actor.tell.remote() for actor in actors.values() for _ in range(3)])
    time.sleep(3)
    if not CONTROL:
        cli("drain", doomed)
    get([actor.tell.remote() for actor in actors.values()])
    time.sleep(2)  # A worker that recovers is favoured for a second.
    return differs({what: answer(actor.tell.remote()) for what, actor in actors.items()}, before)


run(main)
