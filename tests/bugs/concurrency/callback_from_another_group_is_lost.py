# Bug R7165: fixed.
"""LOST callback, and so a HANG; no fault. An async actor batches requests on its default loop. Calls in two
concurrency groups each make a future, and hand it over by `loop.call_soon_threadsafe(queue.put_nowait, future)`.
Some callbacks never run, so their calls are never answered. Right: all are. With `--control` the future is handed
over inside a tuple.
"""

from harness import *

import asyncio


@ray.remote(concurrency_groups={"train": 100, "evaluate": 100})
class Inference:
    def __init__(self):
        self.loop, self.requests = asyncio.get_event_loop(), asyncio.Queue()
        self.batcher = self.loop.create_task(self.serve())

    async def serve(self):
        while True:
            request = await self.requests.get()
            future = request[0] if CONTROL else request
            time.sleep(0.003)  # The forward pass.
            future.get_loop().call_soon_threadsafe(future.set_result, "action")

    async def act(self):
        future = asyncio.get_running_loop().create_future()
        self.loop.call_soon_threadsafe(self.requests.put_nowait, (future,) if CONTROL else future)
        return await future


def main():
    start()
    actor, refs = Inference.remote(), []
    for _ in range(100):
        with ray.batch():
            refs += [actor.act.options(concurrency_group=group).remote() for group in ("train", "evaluate")]
        ray.wait(refs[-2:], num_returns=2, timeout=0.1)
    _, unanswered = ray.wait(refs, num_returns=len(refs), timeout=20)
    is_alive = ray.wait([actor.act.options(concurrency_group="train").remote()], timeout=20)[0]
    print(
        f"{len(unanswered)} of {len(refs)} calls have no answer after 20 s, and "
        f"a new one {'has' if is_alive else 'has none'}"
    )
    return unanswered


run(main)
