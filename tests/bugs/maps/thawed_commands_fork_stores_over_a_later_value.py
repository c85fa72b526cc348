# Bug F121: fixed.
"""A task's command has a fork that keeps storing to its map. The whole machine freezes, with the process that
supervises them, and the script stores a later value. The thawed fork stored over that. Right: the later value stays."""

from tools.shared_folder import *


KEEP_STORING = """
import numpy, os, sys
stage = numpy.memmap(sys.argv[1])
if os.fork():
    sys.exit(os.wait()[1])
while not stage[-1]:
    for _ in range(1000):
        stage[0] = 1
"""


@ray.remote
def work(path):
    subprocess.run([sys.executable, "-c", KEEP_STORING, path])


def supervisors():
    return [it for it in psutil.process_iter(["name"]) if it.info["name"] == "upwell-children"]


def count_ties():
    """A supervisor has both ends of a pipe for the worker, and for each process that it has found to have the map."""
    links = (it for process in supervisors() for it in Path(f"/proc/{process.pid}/fd").iterdir())
    return sum(it.is_fifo() for it in links) // 2


def main():
    _, doomed, _ = cluster()
    stage = np.memmap(path := f"{SHARED}/stage", mode="w+", shape=8192)
    done = on(doomed, work).remote(path)
    until(lambda: stage[0])
    frozen = processes_of(doomed)[::-1]
    until(lambda: count_ties() >= 3)
    send(frozen := frozen + supervisors(), signal.SIGSTOP)
    time.sleep(0.2)
    stage[-1] = 1
    get(done, 100)
    stage[0] = 2
    send(frozen, signal.SIGCONT)
    time.sleep(2)
    return differs(int(stage[0]), 2)


run(main)
