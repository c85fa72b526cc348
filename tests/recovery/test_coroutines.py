"""Async actors, through the loss of their node."""

import _thread
import asyncio
import concurrent.futures
import itertools
import time

import pytest

import upwell
from recovery.test_threads import await_checkpoint, with_each_checkpoint
from support import attempt, until
from upwell import get, method, remote
from upwell.exceptions import ActorDiedError


@remote
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)

    def read(self):
        return self.items


@remote
def leaf(number):
    time.sleep(7 * number % 5 / 500)
    return number


async def never_rest():
    for _ in itertools.count():
        await asyncio.sleep(3600)


@with_each_checkpoint
def test_a_batcher_makes_the_same_batches_and_is_checkpointed_while_it_waits(testbed, tmp_path, options):
    @remote(**options)
    class Batcher:
        def __init__(self):
            attempt(tmp_path / "constructed")
            self.requests, self.batches = asyncio.Queue(), []
            self.task = asyncio.create_task(self.serve())

        async def serve(self):
            clock = asyncio.get_running_loop().time
            while True:
                batch = [await self.requests.get()]
                deadline = clock() + 0.003
                while len(batch) < 8 and clock() < deadline:
                    try:
                        batch.append(await asyncio.wait_for(self.requests.get(), deadline - clock()))
                    except asyncio.TimeoutError:
                        break
                self.batches.append([number for number, _ in batch])
                for number, answer in batch:
                    answer.set_result((2 * number, len(batch)))

        async def predict(self, number):
            answer = asyncio.get_running_loop().create_future()
            await self.requests.put((number, answer))
            return await answer

        async def read(self):
            return self.batches

    batcher = Batcher.remote()
    get([batcher.predict.remote(number) for number in range(100)])
    await_checkpoint(testbed, "Batcher")
    get([batcher.predict.remote(number) for number in range(100, 200)])
    before = get(batcher.read.remote())
    testbed.kill_node_of("Batcher")
    assert get(batcher.predict.remote(200)) == (400, 1)
    assert get(batcher.read.remote()) == [*before, [200]]
    assert (tmp_path / "constructed").read_text() == "."


@with_each_checkpoint
@pytest.mark.parametrize("rests", [True, False])
def test_each_call_of_a_polling_coroutine_takes_effect_once(testbed, rests, options):
    @remote(**options)
    class Reporter:
        async def start(self, sink):
            self.is_running, self.ticks = True, 0
            self.tasks = [asyncio.create_task(each) for each in [self.report(sink)] + ([] if rests else [never_rest()])]
            self.tick()

        def tick(self):
            self.ticks += 1
            self.timer = asyncio.get_running_loop().call_later(0.02, self.tick)

        async def report(self, sink):
            count = 0
            while self.is_running:
                await sink.add.remote((count, self.ticks))
                count += 1
                await asyncio.sleep(0.01)
            return count

        async def finish(self):
            self.is_running = False
            return await self.tasks[0]

    sink, reporter = Sink.remote(), Reporter.remote()
    get(reporter.start.remote(sink))
    if rests:
        await_checkpoint(testbed, "Reporter")
    for kill in testbed.kill_node_of, testbed.kill_worker_of, len:
        goal = len(get(sink.read.remote())) + 20
        until(lambda goal=goal: len(get(sink.read.remote())) > goal)
        kill("Reporter")
    count = get(reporter.finish.remote())
    counts, ticks = zip(*get(sink.read.remote()), strict=True)
    assert counts == tuple(range(count))
    assert ticks == tuple(sorted(ticks))
    assert ticks[-1] > ticks[-15]


def test_a_value_that_came_before_it_was_awaited_may_come_later_in_a_replay(testbed, tmp_path):
    @remote(checkpoint="pickle")
    class Asker:
        def __init__(self):
            self.task, self.log = asyncio.create_task(never_rest()), []

        async def ask(self):
            future = concurrent.futures.Future()
            with upwell.unrecorded(saves=False):
                is_first = attempt(tmp_path / "attempts") == 1
                if is_first:
                    future.set_result("value")
            awaited = asyncio.wrap_future(future)
            with upwell.unrecorded(saves=False):
                if not is_first:
                    _thread.start_new_thread(future.set_result, ("value",))
            asyncio.get_running_loop().call_soon(self.log.append, "callback")
            self.log.append(await awaited)
            await asyncio.sleep(0.01)

        async def read(self):
            return self.log

    asker = Asker.remote()
    get(asker.ask.remote())
    before = get(asker.read.remote())
    testbed.kill_node_of("Asker")
    assert get(asker.read.remote()) == before
    assert (tmp_path / "attempts").read_text() == ".."


def test_races_between_refs_threads_timers_and_groups_come_out_the_same(testbed):
    @remote(concurrency_groups={"side": 2})
    class Racer:
        def __init__(self, sink):
            self.sink, self.log = sink, []
            self.task = asyncio.create_task(never_rest())

        def compute(self, number):
            time.sleep(number % 3 / 1000)
            self.log.append(("thread", number))
            return get(leaf.remote(number))

        async def race(self):
            refs = [leaf.remote(number) for number in range(12)]
            for arrival in asyncio.as_completed(refs + [asyncio.to_thread(self.compute, each) for each in range(12)]):
                self.log.append(await arrival)
                await self.sink.add.remote(len(self.log))
            pending = {asyncio.ensure_future(leaf.remote(number)) for number in range(12)}
            while pending:
                done, pending = await asyncio.wait(pending, timeout=0.002)
                self.log.append([future.result() for future in done])
            for number in range(6):
                try:
                    self.log.append(await asyncio.wait_for(leaf.remote(number), 0.005))
                except asyncio.TimeoutError:
                    self.log.append("late")

        @method(concurrency_group="side")
        async def note(self):
            await asyncio.sleep(0.01)
            self.log.append("side")

        async def read(self):
            return self.log

    sink = Sink.remote()
    racer = Racer.remote(sink)
    get([racer.race.remote(), racer.race.remote(), *(racer.note.remote() for _ in range(40))])
    before = get([racer.read.remote(), sink.read.remote()])
    testbed.kill_node_of("Racer")
    assert get(racer.read.remote()) == before[0]
    assert get(sink.read.remote()) == before[1]


def test_a_replay_that_awaits_what_never_comes_fails_and_names_the_method(testbed):
    @remote(on_divergence="fail", checkpoint="pickle")
    class Moody:
        def __init__(self):
            self.task = asyncio.create_task(never_rest())

        async def fetch(self):
            if upwell.get_runtime_context().was_current_actor_reconstructed:
                await asyncio.Event().wait()
            await leaf.remote(0)

    moody = Moody.remote()
    get(moody.fetch.remote())
    testbed.kill_node_of("Moody")
    with pytest.raises(ActorDiedError, match=r"begun fetch, awaited something that never came"):
        get(moody.__ray_ready__.remote(), timeout=60)
    assert len(until(testbed.warnings)) == 1
