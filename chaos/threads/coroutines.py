"""What a random program's coroutines may do."""

import asyncio
import os
import threading
from random import Random
from typing import Any

from chaos.threads.operations import Core, Head, brief, echo, fail, stream


class Coroutines(Core):
    """Each method named `a_` is an operation."""

    def set_up_loop(self) -> None:
        self.aqueue, self.alock, self.aevent = asyncio.Queue(3), asyncio.Lock(), asyncio.Event()
        self.acond, self.tasks, self.waiting = asyncio.Condition(), [], []

    async def astep(self, r: Random) -> None:
        name = r.choice([it for it in self.ops if it.startswith("a_")] or ["a_sleep"])
        self.note(name, await getattr(self, name)(r))

    async def aleaf(self, n: int, delay: float) -> Head:
        self.note("aleaf", n)
        await asyncio.sleep(delay)
        return self.note("aleaf ends", n)

    async def abackground(self, seed: int) -> None:
        r = Random(seed)
        while not self.is_over:
            await self.astep(r)
            if r.random() < 0.2:
                self.report()
            await asyncio.sleep(r.choice([0.002, 0.01, 0.03]))

    async def crash(self, delay: float) -> None:
        await asyncio.sleep(delay)
        os._exit(1)

    async def a_sleep(self, r: Random) -> object:
        await asyncio.sleep(r.choice([0, brief(r)]))

    async def a_queue(self, r: Random) -> object:
        try:
            return await asyncio.wait_for(
                self.aqueue.put(len(self.chain)) if r.random() < 0.5 else self.aqueue.get(), brief(r)
            )
        except asyncio.TimeoutError:
            return "late"

    async def a_lock(self, r: Random) -> object:
        try:
            async with asyncio.timeout(brief(r)), self.alock:
                return await self.aleaf(0, brief(r))
        except asyncio.TimeoutError:
            return "late"

    async def a_cond(self, r: Random) -> object:
        async with self.acond:
            if r.random() < 0.5:
                return self.acond.notify()
            try:
                async with asyncio.timeout(brief(r)):
                    return await self.acond.wait()
            except asyncio.TimeoutError:
                return "late"

    async def a_gather(self, r: Random) -> object:
        return (
            await asyncio.gather(
                self.aleaf(0, brief(r)), echo.remote(1, brief(r)), fail.remote(), return_exceptions=True
            )
            and None
        )

    async def a_wait(self, r: Random) -> object:
        tasks = {
            asyncio.ensure_future(self.aleaf(n, brief(r)) if r.random() < 0.5 else echo.remote(n)): n for n in range(3)
        }
        done, rest = await asyncio.wait(tasks, timeout=r.choice([None, brief(r)]), return_when=asyncio.FIRST_COMPLETED)
        for it in rest:
            it.cancel()
        return [tasks[it] for it in done]

    async def a_completed(self, r: Random) -> object:
        things = [self.aleaf(0, brief(r)), echo.remote(1, brief(r)), echo.remote(2, brief(r))]
        return [await it for it in asyncio.as_completed(things)]

    async def a_group(self, r: Random) -> object:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self.aleaf(n, brief(r))) for n in range(2)]
        return [it.result() for it in tasks]

    async def a_task_name(self, r: Random) -> object:
        return asyncio.current_task().get_name()

    async def a_all_tasks(self, r: Random) -> object:
        return len(asyncio.all_tasks())

    async def a_ref(self, r: Random) -> object:
        try:
            return await asyncio.wait_for(echo.remote(self.note("ask"), brief(r)), r.choice([None, brief(r), 0.02]))
        except asyncio.TimeoutError:
            return "late"

    async def a_wrapped(self, r: Random) -> object:
        try:
            return await asyncio.wait_for(
                asyncio.wrap_future(echo.remote(self.note("ask"), brief(r)).future()), r.choice([None, 0.01])
            )
        except asyncio.TimeoutError:
            return "late"

    async def a_stream(self, r: Random) -> object:
        return [await ref async for ref in stream.remote(2)]

    async def a_report(self, r: Random) -> object:
        return await self.report()

    async def a_thread(self, r: Random) -> object:
        return await asyncio.to_thread(self.work, r.random(), 1)

    async def a_late_thread(self, r: Random) -> object:
        try:
            return await asyncio.wait_for(
                asyncio.get_running_loop().run_in_executor(self.executor(), self.leaf, 0, brief(r)), brief(r)
            )
        except asyncio.TimeoutError:
            return "late"

    async def a_back(self, r: Random) -> object:
        loop, delay = asyncio.get_running_loop(), brief(r)
        return await asyncio.to_thread(lambda: asyncio.run_coroutine_threadsafe(self.aleaf(1, delay), loop).result())

    async def a_raw_future(self, r: Random) -> object:
        loop = asyncio.get_running_loop()
        futures = {r.choice([asyncio.Future, loop.create_future])(): n for n in range(3)}
        for it in futures:
            if r.random() < 0.5:
                loop.call_later(brief(r), it.set_result, 1)
            else:
                threading.Timer(brief(r), loop.call_soon_threadsafe, [it.set_result, 1]).start()
        done, _ = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait(futures)
        return [futures[it] for it in done]

    async def a_batcher(self, r: Random) -> object:
        self.waiting.append(future := asyncio.get_running_loop().create_future())
        if len(self.waiting) < 3:
            await asyncio.wait([future], timeout=brief(r))
        waiting, self.waiting = self.waiting, []
        for it in waiting:
            it.get_loop().call_soon_threadsafe(it.set_result, len(waiting))
        return await future

    async def a_generator(self, r: Random) -> object:
        async def items() -> Any:
            try:
                for n in range(3):
                    yield await self.aleaf(n, 0)
            finally:
                self.note("closed")

        async for item in items():
            if r.random() < 0.5:
                return item

    async def a_orphan(self, r: Random) -> object:
        self.tasks.append(asyncio.create_task(self.aleaf(9, brief(r))))

    async def a_clock(self, r: Random) -> object:
        return asyncio.get_running_loop().time()

    async def a_sync(self, r: Random) -> object:
        return self.step(r)

    async def a_threads_clock(self, r: Random) -> object:
        return await asyncio.to_thread(asyncio.get_running_loop().time)
