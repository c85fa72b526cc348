# Bug K255: fixed.
"""An actor has made a segment of shared memory, and another process writes there. The actor's worker dies amid a call,
and the segment does not. The restore overwrote it. Right: it has that write, and the call's once."""

import contextlib
from multiprocessing import resource_tracker, shared_memory

from harness import *
from tools.checkpoints import *


@ray.remote
class Owner:
    def __init__(self):
        self.memory = shared_memory.SharedMemory(create=True, size=16)
        resource_tracker.unregister(self.memory._name, "shared_memory")

    def add(self, stalled=None):
        self.memory.buf[0] += 1
        # An output snapshot may come between any two calls.
        with ray.unrecorded(), contextlib.suppress(FileExistsError):
            if stalled and not CONTROL:
                os.symlink(os.readlink("/proc/self"), stalled)
                time.sleep(60)
        return self.memory.name


def main():
    start()
    owner = Owner.remote()
    path = Path("/dev/shm", [get(owner.add.remote()) for _ in range(3)][-1])
    try:
        added = owner.add.remote(stalled := f"{DIR}/stalled")
        is_stalled = not CONTROL and until(lambda: os.path.lexists(stalled))
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"\7", 8)
        if is_stalled:
            os.kill(int(os.readlink(stalled)), signal.SIGKILL)
        get(added)
        return differs(list(path.read_bytes()[::8]), [4, 7])
    finally:
        path.unlink()


run(main)
