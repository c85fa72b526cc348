# Bug R71: fixed.
"""An actor's calls run loops of their own, whose input comes sooner in a replay. A read that had timed out then took
a line and dropped it. A poll that ended sooner stalled each call for seconds (R73). A loop that was made re-entrant
hung (R72), and one that read less of its own alarm ended the actor (R74). It should come back at once."""

import asyncio

from tools.tallies import *

IS_LATER = f"{DIR}/later"


def is_first_run():
    with ray.unrecorded():
        return not os.path.exists(IS_LATER)


async def drain(put, take):
    """The first run's input is late, and comes in a way that is not recorded."""
    lines = []
    for attempt in range(5):
        if attempt == (2 if is_first_run() else 0):
            for line in b"a\n", b"b\n", b"c\n":
                put(line)
        try:
            lines.append(await take())
        except asyncio.TimeoutError:
            pass
    return lines


async def read_stream():
    async def take():
        read = asyncio.ensure_future(stream.readline())
        asyncio.get_running_loop().call_later(0.01, read.cancel)
        try:
            return await read
        except asyncio.CancelledError:
            raise asyncio.TimeoutError from None

    stream = asyncio.StreamReader()
    return await drain(stream.feed_data, take)


async def read_queue():
    queue = asyncio.Queue()
    return await drain(queue.put_nowait, lambda: asyncio.wait_for(queue.get(), 0.01))


async def poll():
    for _ in range(10 if is_first_run() else 2):
        await asyncio.sleep(0.001)
    return await asyncio.gather(asyncio.sleep(0.001, 1), asyncio.sleep(0.002, 2))


async def ring_alarm():
    for _ in range(3 if is_first_run() else 1):
        asyncio.get_running_loop().call_soon_threadsafe(int)
    await asyncio.sleep(0.001)


async def take_over():
    """As `nest_asyncio` does."""

    def run_round(loop):
        if loop._scheduled:
            loop._ready.append(loop._scheduled.pop(0))
        for _ in range(len(loop._ready)):
            if not (handle := loop._ready.popleft()).cancelled():
                handle._run()

    type(asyncio.get_running_loop())._run_once = run_round
    await asyncio.sleep(0.001)
    await asyncio.sleep(0.001)


@ray.remote(checkpoint="pickle")
class Reader:
    def __upwell_save__(self):
        raise NotImplementedError

    def __upwell_restore__(self, _state):
        pass

    def run(self, work):
        loop = type("Loop", (asyncio.SelectorEventLoop,), {})()
        try:
            return loop.run_until_complete(work())
        finally:
            loop.close()


def main():
    start()
    reader = Reader.remote()
    works = [read_stream, read_queue, *[poll] * 10, ring_alarm, take_over]
    get([reader.run.remote(work) for work in works])
    Path(IS_LATER).touch()
    kill(node_of("actors", "Reader"))
    return differs(answer(reader.run.remote(read_queue), 15), [b"a\n", b"b\n", b"c\n"])


run(main)
