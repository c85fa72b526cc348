# Bug K372: fixed.
"""An actor's worker is killed, and its resource tracker is slow. That removes the actor's segment of shared memory
after the restore has taken it over. The segment should stay."""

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
    with open(f"/proc/{pid}/fd/{pipe}", "wb"):  # The tracker waits for this to be closed.
        if not CONTROL:
            os.kill(pid, signal.SIGKILL)
        get(owner.add.remote())
    is_gone = until(lambda: not path.exists(), 2)
    path.unlink(missing_ok=True)
    return differs(is_gone, False)


run(main)
