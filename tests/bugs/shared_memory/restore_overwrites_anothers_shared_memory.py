# Bug K370: fixed.
"""An actor has made a segment of shared memory. By its restore, the name is that of somebody else's, which was
overwritten. That should be left alone, and the actor should go on with its own contents."""

from multiprocessing import resource_tracker
from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0, checkpoint="pickle_every_call")
class Owner:
    def __init__(self):
        self.memory = SharedMemory(create=True, size=8)
        resource_tracker.unregister(self.memory._name, "shared_memory")

    def add(self):
        self.memory.buf[0] += 1
        return self.memory.buf[0], os.getpid(), Path("/dev/shm", self.memory.name)


def main():
    start()
    owner, counts = Owner.remote(), []
    _, pid, first = get(owner.add.remote())
    first.unlink()
    first.write_bytes(theirs := b"somebody else's")
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    for _ in range(2):
        count, _, path = get(owner.add.remote())
        counts.append(count)
    left = first.exists() and first.read_bytes()
    first.unlink(missing_ok=True), path.unlink(missing_ok=True)
    return differs((counts, left), ([2, 3], theirs))


run(main)
