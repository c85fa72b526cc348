"""Tasks count the lines of commands, and their machine's shutdown reaches those commands first."""

import contextlib

from harness import *
from harness import _kill_all, _pids
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near

COUNT = """
import pathlib, signal, sys, time
kind = sys.argv[1]
if kind.startswith("exits"):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(int(kind[-1])))
for number in range(100):
    print(number, flush=True)
    time.sleep(0.15)
    if number == 5:
        pathlib.Path(sys.argv[0]).with_name(kind).touch()
"""


@ray.remote(num_cpus=0)
def count_lines(script, kind):
    command = [sys.executable, script, kind]
    if kind == "stream":
        return sum(1 for _ in subprocess.Popen(command, stdout=subprocess.PIPE).stdout)
    if kind == "popen":
        return len(os.popen(" ".join(command)).read().split())
    return len(subprocess.check_output(command).split())


def outcome(ref):
    try:
        return get(ref, 80)
    except ray.exceptions.RayTaskError as error:
        return type(error.cause).__name__


def shut_down_under(kinds):
    start(3, 2)
    victim = next(it for it in _pids if it != ray.get_runtime_context().get_node_id())
    (script := Path(new_scratch(), "count.py")).write_text(COUNT)
    refs = [count_lines.options(scheduling_strategy=Near(victim, True)).remote(str(script), it) for it in kinds]
    assert until(lambda: all(script.with_name(it).exists() for it in kinds), 60)
    node = psutil.Process(_pids[victim])
    workers = [worker for server in node.children() for worker in server.children()]
    children = [child for worker in workers for child in worker.children(recursive=True)]
    groups = [children, [*workers, *node.children(), node]]
    for group in groups[::-1] if CONTROL else groups:
        for process in group:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
        time.sleep(0.6)
    time.sleep(3)
    _kill_all(groups[0] + groups[1])
    return differs(dict(zip(kinds, map(outcome, refs), strict=True)), dict.fromkeys(kinds, 100))
