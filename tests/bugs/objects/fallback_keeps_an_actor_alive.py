# Bug K2: fixed.
"""An actor is shown refs that it neither reads nor keeps, and is checkpointed before their tasks return helpers. The
history behind that checkpoint holds the refs, and so the helpers and all the CPUs, for good. Right: the helpers end."""

from harness import *
from tools.checkpoints import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=2)
class Helper:
    def ping(self):
        pass


@ray.remote(num_cpus=0)
def make_helper(go):
    with ray.unrecorded():
        until(go.exists)
    return Helper.remote()


@ray.remote(num_cpus=0)
class Monitor:
    started = 0

    def count(self, refs):
        self.started += len(refs)

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    here = ray.get_runtime_context().get_node_id()
    away = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    monitor = Monitor.options(scheduling_strategy=NodeAffinitySchedulingStrategy(away, soft=True)).remote()
    go = Path(DIR, "go")
    refs = [make_helper.remote(go) for _ in range(3)]
    get(monitor.count.remote([] if CONTROL else refs))
    keep_busy(monitor)
    go.touch()
    get([helper.ping.remote() for helper in get(refs)])
    del refs
    ready, _ = ray.wait([ray.remote(lambda: None).remote()], timeout=30)
    return differs(len(ready), 1)


run(main)
