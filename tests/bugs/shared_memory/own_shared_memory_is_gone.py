# Bug K140: fixed.
"""An actor that has made segments of `multiprocessing.shared_memory` dies for good if they are gone when it is
restored. They are on any other machine, and on its own after a crash, since Python's resource tracker then removes
them. It should go on with their contents, under their names."""

from multiprocessing.shared_memory import ShareableList, SharedMemory

from tools.commands import *


@ray.remote(num_cpus=0)
class Table:
    def __init__(self):
        self.memory, self.counts = SharedMemory(create=True, size=800), ShareableList([0])
        self.cells = np.ndarray(100, np.int64, self.memory.buf)
        self.unlinked, self.closed = SharedMemory(create=True, size=1), SharedMemory(create=True, size=1)
        self.unlinked.unlink(), self.closed.unlink(), self.closed.close()

    def add(self):
        self.cells += 1
        self.counts[0] += 1
        self.unlinked.buf[0] += 1

    def read(self):
        return int(self.cells[0]), self.memory.buf[8], self.counts[0], self.unlinked.buf[0]

    def where(self):
        return os.getpid(), [Path("/dev/shm", it.name) for it in (self.memory, self.counts.shm)]


def main():
    start()
    table, got = Table.remote(), []
    for kills_machine in True, False:
        get([table.add.remote() for _ in range(5)])
        pid, paths = get(table.where.remote())
        get(table.read.remote())
        if kills_machine and not CONTROL:
            node = node_of("actors", "Table")
            os.kill(harness._pids[node], signal.SIGSTOP)
            for path in paths:
                path.unlink()
            kill(node)
        elif not CONTROL:
            os.kill(pid, signal.SIGKILL)
        got.append((*get(table.read.remote()), paths[0].read_bytes()[0]))
    return differs(got, [(5,) * 5, (10,) * 5])


run(main)
