# Bug F121: fixed.
"""A task's machine freezes just ahead of the system call of an append. The task is finished elsewhere. The machine
thaws, and the first attempt appends too. Right: the file has each line once."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

pause = Pause(DIR)


@ray.remote
def append(path):
    make_own_appends()
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"1")
    sys.setprofile(lambda _, event, function: event == "c_call" and function.__name__ == "write" and pause())
    os.write(descriptor, b"2")
    sys.setprofile(None)


def main():
    start()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    there = append.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))
    done = there.remote(path := folder("logs") / "lines")
    worker, root = pause.wait(), psutil.Process(_pids[node])
    for process in [] if CONTROL else [*root.children(recursive=True), root]:
        process.suspend()
    pause.end()
    get(done)
    worker.resume()
    until(lambda: path.read_text() != "12", 5)
    return differs("lines", path.read_text(), "12")


run(main)
