# Bug M7311: fixed.
# It needs cgroup v1.
"""The two machines that are left are 89% full, with about 330 MB free each. A third, with 12 actors of a few MB, is
lost for good. They would all fit several times over, but each survivor takes one a minute. Right: all answer within
seconds, as they do when the survivors are 80% full (the control).
"""

from tools.small_memory import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=0)
class Counter:
    steps = 0

    def step(self):
        self.steps += 1
        return self.steps


def used(box):
    stat = dict(line.split() for line in (box.cgroup / "memory.stat").read_text().splitlines())
    return (
        int((box.cgroup / "memory.usage_in_bytes").read_text()) - int(stat["inactive_file"]) - int(stat["active_file"])
    )


def main():
    *left, lost = boxes = [Box(n, 3000, in_container=False) for n in (1, 2, 3)]
    connect(form(boxes), boxes[0])
    actors = [Counter.options(scheduling_strategy=Near(lost.id, True)).remote() for _ in range(12)]
    get([it.step.remote() for it in actors], 90)
    for box in left:  # Something else on the machine, such as a data set in memory.
        size = int(box.limit * (0.80 if CONTROL else 0.89)) - used(box)
        code = f"import time; data = b'x' * {size}; print(flush=True); time.sleep(999)"
        enter = ["sh", "-c", f'echo $$ > {box.cgroup}/cgroup.procs; exec "$@"', "sh"]
        subprocess.Popen([*enter, sys.executable, "-c", code], stdout=subprocess.PIPE).stdout.readline()
    print("MB free:", [(box.limit - used(box)) // MB for box in left])
    kill_nodes(lost)
    calls, began = [it.step.remote() for it in actors], time.time()
    for seconds in 20, 30, 30:
        ready, _ = ray.wait(calls, num_returns=12, timeout=seconds)
        print(
            f"{len(ready)} of 12 after {time.time() - began:.0f} s. MB free:",
            [(it.limit - used(it)) // MB for it in left],
        )
    print("kills:", [box.kills() for box in left])
    return len(ready) < 12


run(main)
