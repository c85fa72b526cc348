# Bug R600: fixed.
"""An async actor has a pool of processes, and its worker is killed. Its replay hung as it forked that pool again. It
should go on with its total."""

from concurrent.futures import ProcessPoolExecutor

from harness import *


@ray.remote
class Adder:
    def __init__(self):
        self.pool, self.total = ProcessPoolExecutor(2), 0

    async def add(self):
        self.total += sum(self.pool.map(abs, [1, -1]))
        return self.total


def main():
    start()
    adder = Adder.remote()
    try:
        for _ in range(8):
            total = get([adder.add.remote() for _ in range(4)], 20)[-1]
            worker = next(it for it in psutil.process_iter() if "_worker Adder" in " ".join(it.cmdline()))
            if not CONTROL:
                worker.kill()
    except ray.exceptions.GetTimeoutError:
        total = "GetTimeoutError"
    return differs(total, 64)


run(main)
