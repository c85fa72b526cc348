# Bug K372: fixed.
"""As `late_tracker_removes_shared_memory.py`, but the tracker is only a second late. The segment should stay."""

import threading
from multiprocessing import resource_tracker
from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0, checkpoint="pickle_every_call")
class Owner:
    def __init__(self):
        self.memory = SharedMemory(create=True, size=8)

    def add(self):
        self.memory.buf[0] += 1
        return os.getpid(), resource_tracker._resource_tracker._fd, Path("/dev/shm", self.memory.name)


def main():
    start()
    owner = Owner.remote()
    pid, pipe, path = get(owner.add.remote())
    held = os.open(f"/proc/{pid}/fd/{pipe}", os.O_WRONLY)  # The tracker waits for this to be closed.
    (release := threading.Timer(1, os.close, [held])).start()
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(owner.add.remote())
    release.join()
    count = None if until(lambda: not path.exists(), 1) else path.read_bytes()[0]
    path.unlink(missing_ok=True)
    return differs(count, 2)


run(main)
