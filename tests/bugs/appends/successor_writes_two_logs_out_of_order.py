# Bug M7313: open, now and then.
# Symptom: "got [("
"""A WRONG sight, for a moment. One ordinary fault: a node dies with appends that are in its log, and not yet in
their files. A task appends each number to `first` and then to `second`, as to data and its index. The node's
successor writes all that one file lacks, and then all that the other does. So a reader finds states that the task
never made: `second` ahead of `first`, or `first` many lines ahead. The backups are paused for 0.5 s to widen the
moment, unless `--plain`. The control pauses them too, and kills nothing.
"""

import signal
import threading

import harness
from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

LINES, WIDTH = 400, 8


@ray.remote
def write(paths):
    logs = [os.open(it, os.O_WRONLY | os.O_APPEND) for it in paths]
    for number in range(LINES):
        for log in logs:
            os.write(log, b"%07d\n" % number)
        time.sleep(0.01)


def main():
    start(4, 1)
    paths = [os.path.join(DIR, it) for it in ("first", "second")]
    for path in paths:
        open(path, "w").close()
    here = ray.get_runtime_context().get_node_id()
    victim = next(it for it in harness._pids if it != here)
    others = [pid for node, pid in harness._pids.items() if node != victim]
    odd, is_done = set(), threading.Event()

    def lines(index):
        return os.path.getsize(paths[index]) // WIDTH

    def watch():  # Files only grow, so neither comparison can be upset by the time between two looks.
        while not is_done.wait(0.0002):
            before, second, after = lines(0), lines(1), lines(0)
            if second > after or before > second + 1:
                odd.add((after if second > after else before, second))

    threading.Thread(target=watch, daemon=True).start()
    task = write.options(scheduling_strategy=NodeAffinitySchedulingStrategy(victim, soft=True)).remote(paths)
    assert until(lambda: lines(1) >= 100)
    if "--plain" in sys.argv:
        kill(victim)
    else:
        [os.kill(pid, signal.SIGSTOP) for pid in others]
        time.sleep(0.5)
        kill(victim)
        [os.kill(pid, signal.SIGCONT) for pid in others]
    get(task, 60)
    is_done.set()
    assert all(open(it).read() == "".join(f"{n:07}\n" for n in range(LINES)) for it in paths)
    return differs(sorted(odd), [])


run(main)
