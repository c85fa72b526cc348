# Bug K310: fixed.
"""An actor keeps its segment of shared memory from the resource tracker, but a restore gave it back. So a second death
removed the segment, with what others had written there. It should outlive both."""

from multiprocessing import resource_tracker
from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0)
class Owner:
    def __init__(self):
        self.memory = SharedMemory(create=True, size=1)
        resource_tracker.unregister(self.memory._name, "shared_memory")

    def read(self):
        return self.memory.buf[0], os.getpid(), Path("/dev/shm", self.memory.name)


def main():
    start()
    owner, got = Owner.remote(), []
    _, pid, path = get(owner.read.remote())
    for value in 1, 2:
        with path.open("r+b") as file:
            file.write(bytes([value]))
        if not CONTROL:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.5)
        found, pid, _ = get(owner.read.remote())
        got.append((found, path.exists()))
    path.unlink(missing_ok=True)
    return differs(got, [(1, True), (2, True)])


run(main)
