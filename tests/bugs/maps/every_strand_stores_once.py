# Bug F6: fixed.
"""An actor adds to a large map, or to another's shared memory, from a thread, a coroutine, a bare callback or a call
that overlaps others. It dies just after. The addition was made again. Right: each is made once, and what the driver
has stored beside it stays."""

import asyncio
import threading
from multiprocessing.shared_memory import SharedMemory

from harness import *
from tools.large_maps import *
from tools.pauses import *


class Threads:
    def __init__(self, path):
        if path.parent == Path("/dev/shm"):
            self.memory = SharedMemory(path.name)
            self.grid = np.ndarray(WORDS, np.int64, self.memory.buf)
        else:
            self.grid = np.memmap(path, np.int64, "r+")

    def add(self):
        self.grid[:400_001:200_000] += 1
        stall(self.grid)

    def in_call(self):
        self.add()

    def in_thread(self):
        (thread := threading.Thread(target=self.add)).start()
        thread.join()

    def read(self):
        return self.grid[[0, 1, 200_000, 400_000]].tolist()


class Coroutines(Threads):
    async def in_coroutine(self):
        async def add():
            await asyncio.sleep(0.01)
            self.add()

        self.adding = asyncio.create_task(add())

    async def in_callback(self):
        loop = asyncio.get_running_loop()
        self.adding = loop.create_future()
        loop.call_later(0.01, lambda: self.adding.set_result(self.add()))

    async def read(self):
        await self.adding
        return super().read()


def main():
    start()
    memory = SharedMemory(create=True, size=8 * WORDS)
    cases = [
        (Threads, "in_call", Path("/dev/shm", memory.name)),
        (Threads, "in_thread", folder("thread") / "grid"),
        (Coroutines, "in_coroutine", folder("coroutine") / "grid"),
        (Coroutines, "in_callback", folder("callback") / "grid"),
    ]
    found = []
    for cls, method, path in cases:
        grid, actor = new_grid(path), ray.remote(num_cpus=0, max_concurrency=2)(cls).remote(path)
        reply = getattr(actor, method).remote()
        strike(grid, lambda it: it[400_000] and not it[1:2].fill(7))
        found.append((outcome(reply), outcome(actor.read.remote()), int(grid[:500_000].sum())))
    memory.unlink()
    return differs("replies and sums", found, [(None, [1, 7, 1, 1], 10)] * len(cases))


run(main)
