# Bug K140: fixed.
"""An actor has made a large segment of shared memory, which is gone when it is restored. It should go on with that."""

from multiprocessing.shared_memory import SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0, checkpoint="pickle_every_call")
class Table:
    def __init__(self):
        self.memory = SharedMemory(create=True, size=800 if CONTROL else 40_000_000)

    def add(self):
        self.memory.buf[0] += 1
        return self.memory.buf[0], os.getpid(), self.memory.name


def main():
    start()
    table = Table.remote()
    _, pid, name = get(table.add.remote())
    os.unlink(f"/dev/shm/{name}")
    os.kill(pid, signal.SIGKILL)
    try:
        return differs(get(table.add.remote())[0], 2)
    except ray.exceptions.ActorDiedError as error:
        return differs(str(error), 2)


run(main)
