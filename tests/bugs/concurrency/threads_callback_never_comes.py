# Bug R277: fixed.
"""A task runs a loop twenty times, to which a thread reports whenever the progress has changed. A replay has fewer
reports, and waited 30 s for one in each run. `--share` has threads share the work out instead."""

import asyncio
import hashlib
import threading

from tools.tallies import *


def compute():
    hashlib.pbkdf2_hmac("sha256", b"a", b"b", 3000)


async def with_progress():
    loop, done, results, shown = asyncio.get_running_loop(), threading.Event(), [], []

    def work():
        for number in range(20):
            compute()
            results.append(number)

    def report():
        last = 0
        while not done.wait(0.003):
            if (count := len(results)) != last:
                loop.call_soon_threadsafe(shown.append, last := count)

    reporter = threading.Thread(target=report)
    reporter.start()
    await asyncio.to_thread(work)
    await asyncio.sleep(0.01)
    done.set()
    reporter.join()
    return sum(results)


async def shared_out():
    loop, numbers, results = asyncio.get_running_loop(), iter(range(20)), asyncio.Queue()

    def work():
        for number in numbers:
            compute()
            loop.call_soon_threadsafe(results.put_nowait, number)
        done.wait()

    done = threading.Event()
    for _ in range(4):
        threading.Thread(target=work).start()
    total = sum([await results.get() for _ in range(20)])
    await asyncio.sleep(0.001)
    done.set()
    return total


batch = shared_out if "--share" in sys.argv else with_progress


@ray.remote
class Gate:
    def __init__(self):
        self.pid, self.opened = None, asyncio.Event()

    async def arrive(self, pid):
        self.pid = pid
        await self.opened.wait()

    async def who(self):
        return self.pid

    async def open(self):
        self.opened.set()


@ray.remote
def job(gate):
    total = sum(asyncio.run(batch()) for _ in range(20))
    ray.get(gate.arrive.remote(os.getpid()))
    return total


def main():
    start(1, 4)
    gate = Gate.remote()
    ref = job.remote(gate)
    pid = until(lambda: get(gate.who.remote()))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    gate.open.remote()
    began = time.monotonic()
    got = answer(ref, 20)
    print(f"took {time.monotonic() - began:.1f} s")
    return differs(got, 3800)


run(main)
