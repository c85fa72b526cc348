# Bug K371: fixed.
"""An actor makes a segment of shared memory under a name of its choice, and `ray.kill` ends it. The segment stays, so
the next actor cannot take the name. It should go, as it does when a plain process is killed."""

from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0)
class Owner:
    def __init__(self, name):
        self.memory = SharedMemory(name, create=True, size=8)

    def pid(self):
        return os.getpid()


def main():
    start()
    path = Path("/dev/shm", f"upwell-test-{os.urandom(8).hex()}")
    owner = Owner.options(max_restarts=0).remote(path.name)
    pid = get(owner.pid.remote())
    os.kill(pid, signal.SIGKILL) if CONTROL else ray.kill(owner)
    is_gone = until(lambda: not path.exists(), 3)
    path.unlink(missing_ok=True)
    return differs(is_gone, True)


run(main)
