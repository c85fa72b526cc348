# Bug C1708: open.
# Symptom: "got ('SessionLost', 1),"
"""A task's child calls an actor, changes a file, and then waits for its reply. The task is killed, and both come back
from that change's snapshot. The child's `get` raises `SessionLost`. Right: it gets the reply."""

from tools.projects import *
import multiprocessing

CALLED, GO = Path(DIR, "called"), Path(DIR, "go")


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, more):
        self.count += more
        return self.count


def call(counter):
    ref = counter.add.remote(1)
    CALLED.touch()
    until(GO.exists, 200)
    try:
        return ray.get(ref)
    except Exception as error:
        return type(error).__name__


@ray.remote
def parent(counter):
    Path(DIR, "pid").write_text(str(os.getpid()))
    here, there = multiprocessing.Pipe()
    (child := multiprocessing.get_context("fork").Process(target=lambda: there.send(call(counter)))).start()
    child.join()
    return here.recv()


def main():
    start(1, 2, "--copies", 1)
    ref = parent.remote(counter := Counter.remote())
    assert until(CALLED.exists, 100)
    if not CONTROL:
        os.kill(int(Path(DIR, "pid").read_text()), signal.SIGKILL)
    GO.touch()
    return differs((outcome(lambda: get(ref, 100), 110), get(counter.add.remote(0))), (1, 1))


run(main)
