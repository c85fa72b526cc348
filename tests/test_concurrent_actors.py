"""Async and threaded actors, and refs that can be awaited."""

import asyncio
import concurrent.futures
import contextlib
import random
import threading
import time

import pytest

import upwell
from support import Counter, attempt, crash, echo, kill_process_of, once_exists, unreplayable, until
from upwell import get, method, remote
from upwell.actor import exit_actor
from upwell.exceptions import (
    ActorDiedError,
    ActorUnavailableError,
    PendingCallsLimitExceeded,
    RayTaskError,
    TaskCancelledError,
)

pytestmark = pytest.mark.usefixtures("engine")


@remote
class Gate:
    def __init__(self):
        self.opened = asyncio.Event()
        self.waiting = 0

    async def wait(self):
        self.waiting += 1
        await self.opened.wait()
        return self.waiting

    def open(self):
        self.opened.set()

    def count(self):
        return self.waiting


def test_an_async_actor_serves_calls_while_hundreds_wait():
    gate = Gate.remote()
    with upwell.batch():
        waits = [gate.wait.remote() for _ in range(600)]
    until(lambda: get(gate.count.remote()) == 600)
    gate.open.remote()
    assert get(waits) == [600] * 600


def test_max_concurrency_limits_each_group_alone():
    @remote(max_concurrency=2, concurrency_groups={"io": 1})
    class Limited:
        def __init__(self):
            self.running = self.most = 0

        async def work(self):
            self.running += 1
            self.most = max(self.most, self.running)
            await asyncio.sleep(0.01)
            self.running -= 1

        async def hang(self):
            await asyncio.Event().wait()

        @method(concurrency_group="io")
        async def peak(self):
            return self.most

    limited = Limited.remote()
    get([limited.work.remote() for _ in range(6)])
    hanging = [limited.hang.remote() for _ in range(3)]
    assert get(limited.peak.remote()) == 2
    get(limited.work.options(concurrency_group="io").remote())
    with pytest.raises(ValueError, match="nowhere"):
        limited.work.options(concurrency_group="nowhere").remote()
    upwell.kill(limited)
    with pytest.raises(ActorDiedError):
        get(hanging[0])


def test_a_threaded_actor_runs_calls_side_by_side_and_each_makes_calls_of_its_own():
    @remote(max_concurrency=3)
    class Meeting:
        def __init__(self):
            self.barrier = threading.Barrier(3)

        def attend(self, number):
            self.barrier.wait()
            return get(echo.remote(number))

    meeting = Meeting.remote()
    assert get([meeting.attend.remote(number) for number in range(6)]) == list(range(6))


def test_a_call_that_lacks_an_argument_holds_up_no_other_call_of_an_async_actor(tmp_path):
    gate = Gate.remote()
    late = gate.__ray_call__.remote(lambda _self, value: value, once_exists.remote(tmp_path / "go", 7))
    assert get(gate.count.remote()) == 0
    (tmp_path / "go").touch()
    assert get(late) == 7


def test_a_plain_actor_can_allow_that_too(tmp_path):
    counter = Counter.options(allow_out_of_order_execution=True).remote()
    late = counter.add.remote(once_exists.remote(tmp_path / "go", 10))
    assert get(counter.add.remote()) == 1
    (tmp_path / "go").touch()
    assert get(late) == 11


def test_refs_can_be_awaited_in_drivers_tasks_and_actors():
    async def total(numbers):
        return sum(await asyncio.gather(*map(echo.remote, numbers)))

    @remote
    class Adder:
        async def __init__(self):
            self.first = await echo.remote(10)

        async def add(self, numbers):
            return self.first + await total(numbers)

    assert asyncio.run(total(range(4))) == get(remote(lambda: asyncio.run(total(range(4)))).remote()) == 6
    assert get(Adder.remote().add.remote(range(4))) == 16


def test_a_future_carries_the_value_or_the_error():
    good, bad = echo.remote(1).future(), remote(lambda: 1 / 0).remote().future()
    assert concurrent.futures.wait([good, bad]).not_done == set()
    assert good.result() == 1
    assert isinstance(bad.exception(), ZeroDivisionError)
    assert isinstance(bad.exception(), RayTaskError)


def test_a_future_raises_an_error_that_is_falsy():
    class ProblemsError(Exception):
        def __len__(self):
            return 0

    def fail():
        raise ProblemsError

    with pytest.raises(ProblemsError):
        remote(fail).remote().future().result()


def test_a_restored_async_actor_has_taken_its_turns_in_the_same_order(tmp_path):
    @remote
    class Racer:
        def __init__(self, counter):
            self.counter, self.order, self.unpicklable = counter, [], (_ for _ in ())

        async def race(self, name):
            for lap in range(3):
                await asyncio.wait_for(asyncio.sleep(random.SystemRandom().random() / 1e6), 60)
                self.order.append((name, lap, await self.counter.add.remote()))

        async def read(self):
            return self.order

    counter = Counter.remote()
    racer = Racer.remote(counter)
    get([racer.race.remote(name) for name in range(20)])
    before = get(racer.read.remote())
    kill_process_of(racer, tmp_path)
    assert get(racer.read.remote()) == before
    assert get(counter.add.remote(0)) == 60


def test_an_order_that_only_outgoing_calls_have_shown_is_kept_too(tmp_path):
    @remote
    class Dispenser:
        def __init__(self, counter):
            self.counter, self.tickets = counter, 0

        async def take(self, name):
            # Left to itself, the second run would serve them the other way round.
            await asyncio.sleep(0.05 if name == "slow" and attempt(tmp_path / "tally") == 1 else 0.01)
            self.tickets += 1
            ticket = self.tickets
            await self.counter.add.remote(ticket)
            if ticket == 2 and attempt(tmp_path / "crashes") == 1:
                crash()
            await once_exists.remote(tmp_path / "go")

    counter = Counter.remote()
    dispenser = Dispenser.remote(counter)
    calls = dispenser.take.remote_many(["slow", "quick"])
    until(lambda: (tmp_path / "crashes").exists() and (tmp_path / "crashes").read_text() == "..")
    (tmp_path / "go").touch()
    get(calls)
    assert get(counter.add.remote(0)) == 1 + 2


def test_calls_that_come_during_a_replay_and_after_it_begin_in_order(tmp_path):
    @remote
    class Clerk:
        def __init__(self):
            self.noted = []

        async def dawdle(self):
            for _ in range(300):
                await asyncio.sleep(0)

        async def note(self, number):
            self.noted.append(number)

        async def read(self):
            return self.noted

    for _ in range(3):
        clerk = Clerk.remote()
        get(clerk.dawdle.remote())
        kill_process_of(clerk, tmp_path)
        get(clerk.note.remote_many(range(2000)))
        assert get(clerk.read.remote()) == list(range(2000))


def test_calls_that_were_waiting_go_on_waiting_in_the_restored_actor(tmp_path):
    gate = Gate.remote()
    waits = [gate.wait.remote() for _ in range(5)]
    until(lambda: get(gate.count.remote()) == 5)
    kill_process_of(gate, tmp_path)
    gate.open.remote()
    assert get(waits) == [5] * 5


def test_an_error_in_the_workers_own_code_fails_the_call_and_does_not_hang_it():
    @remote
    class Saboteur:
        async def sabotage(self):
            upwell._core.errors.payload_of = None
            raise ValueError

    with pytest.raises(ActorUnavailableError):
        get(Saboteur.options(max_task_retries=0).remote().sabotage.remote(), timeout=30)


def test_a_call_that_its_actor_cancels_before_it_has_begun_is_answered(tmp_path):
    @remote
    class Sweeper:
        async def sweep(self):
            (tmp_path / "sweeping").touch()
            while not (others := asyncio.all_tasks() - {asyncio.current_task()}):
                await asyncio.sleep(0)
            for task in others:
                task.cancel()

        async def hang(self):
            await asyncio.Event().wait()

    sweeper = Sweeper.remote()
    sweeper.sweep.remote()
    until((tmp_path / "sweeping").exists)
    with pytest.raises(TaskCancelledError):
        get(sweeper.hang.remote(), timeout=30)


class Busy:
    def __init__(self, folder):
        self.folder, self.served = folder, []

    def __getstate__(self):
        if self.served:
            (self.folder / "saved").touch()
        return vars(self)

    def __setstate__(self, state):
        vars(self).update(state)

    def serve(self, number):
        attempt(self.folder / str(number))
        time.sleep(0.07)
        self.served.append(number)

    def read(self):
        return sorted(self.served)


class AsyncBusy(Busy):
    async def serve(self, number):
        attempt(self.folder / str(number))
        await asyncio.sleep(0.07)
        self.served.append(number)


@pytest.mark.parametrize("kind", [Busy, AsyncBusy])
def test_an_actor_that_always_has_a_call_running_is_checkpointed(tmp_path, kind):
    def call_again():
        calls.append(busy.serve.remote(len(calls)))
        time.sleep(0.025)
        return (tmp_path / "saved").exists()

    busy, calls = remote(max_concurrency=8, checkpoint="pickle")(kind).remote(tmp_path), []
    until(call_again)
    get(calls)
    kill_process_of(busy, tmp_path)
    assert get(busy.read.remote()) == list(range(len(calls)))
    assert (tmp_path / "0").read_text() == ".", "the first call was replayed"


def test_a_threaded_actor_whose_replay_comes_out_differently_dies_and_says_so(tmp_path):
    @remote(max_concurrency=2, checkpoint="pickle")
    class Racer:
        def __init__(self):
            self.barrier, self.unpicklable = threading.Barrier(2), (_ for _ in ())

        def race(self):
            self.barrier.wait()
            return unreplayable()

    racer = Racer.remote()
    get([racer.race.remote(), racer.race.remote()])
    kill_process_of(racer, tmp_path)
    with pytest.raises(ActorDiedError, match=r"Racer\.race was run again.*reply was different.*overlapped"):
        until(lambda: get(racer.__ray_ready__.remote()) is None)


def test_a_background_task_s_calls_are_not_made_again(tmp_path):
    @remote
    class Reporter:
        async def start(self, counter):
            self.task = asyncio.create_task(self.report(counter))

        async def report(self, counter):
            await counter.add.remote()
            await asyncio.Event().wait()

    counter, reporter = Counter.remote(), Reporter.remote()
    get(reporter.start.remote(counter))
    until(lambda: get(counter.add.remote(0)) == 1)
    kill_process_of(reporter, tmp_path)
    assert get(reporter.__ray_ready__.remote())
    assert get(counter.add.remote(0)) == 1


@pytest.mark.parametrize("ending", ["exit_actor", "terminate", "last handle"])
@pytest.mark.parametrize("is_async", [False, True])
def test_an_actor_that_ends_in_good_order_runs_its_shutdown_hook(tmp_path, ending, is_async):
    class Tidy:
        def __ray_shutdown__(self):
            (tmp_path / "tidied").touch()

        def leave(self):
            exit_actor()

    class AsyncTidy(Tidy):
        async def leave(self):
            exit_actor()

    tidy = remote(AsyncTidy if is_async else Tidy).remote()
    get(tidy.__ray_ready__.remote())
    if ending == "last handle":
        del tidy
    else:
        with pytest.raises(ActorDiedError):
            get((tidy.leave if ending == "exit_actor" else tidy.__ray_terminate__).remote())
    until((tmp_path / "tidied").exists)


def test_an_actor_that_ends_itself_lets_the_calls_that_overlap_finish():
    @remote
    class Leaver:
        def __init__(self):
            self.leaving = asyncio.Event()

        async def work(self):
            await self.leaving.wait()
            return await echo.remote("done")

        async def leave(self):
            self.leaving.set()
            with contextlib.suppress(BaseException):
                exit_actor()

    leaver = Leaver.remote()
    work, leave = leaver.work.remote(), leaver.leave.remote()
    assert get(work) == "done"
    with pytest.raises(ActorDiedError, match="exit_actor"):
        get(leave)


def test_no_call_begins_after_an_async_actor_has_ended_itself(tmp_path):
    @remote
    class Leaver:
        async def work(self, number):
            attempt(tmp_path / "begun")
            if number == 10:
                exit_actor()

    with pytest.raises(ActorDiedError, match="exit_actor"):
        get(Leaver.remote().work.remote_many(range(3000))[-1])
    assert len((tmp_path / "begun").read_text()) == 11


def test_a_timer_that_is_due_goes_ahead_of_a_backlog_of_calls(tmp_path):
    @remote
    class Swamped:
        async def begin(self):
            self.served = 0
            until((tmp_path / "sent").exists)
            await asyncio.sleep(0.05)
            return self.served

        async def serve(self):
            time.sleep(0.001)
            self.served += 1

    swamped = Swamped.remote()
    served_first = swamped.begin.remote()
    with upwell.batch():
        backlog = [swamped.serve.remote() for _ in range(1000)]
    (tmp_path / "sent").touch()
    assert get(served_first) < 200
    get(backlog)


def test_a_handle_refuses_calls_beyond_max_pending_calls():
    gate = Gate.options(max_pending_calls=2).remote()
    other = get(echo.remote([gate]))[0]
    waits = [gate.wait.remote(), gate.wait.remote()]
    with pytest.raises(PendingCallsLimitExceeded):
        gate.count.remote()
    other.open.remote()
    get(waits)
    assert get(gate.count.remote()) == 2


@pytest.mark.parametrize("options", [{"deterministic": True}, {"allow_out_of_order_execution": False}])
def test_overlapping_calls_cannot_be_declared_to_be_in_order(options):
    with pytest.raises(ValueError, match=next(iter(options))):
        Gate.options(**options).remote()


def test_a_process_that_a_threaded_actor_forks_ends_well():
    @upwell.remote(max_concurrency=2)
    class Launcher:
        def launch(self):
            import multiprocessing

            child = multiprocessing.get_context("fork").Process(target=int)
            child.start()
            child.join()
            return child.exitcode

    assert upwell.get(Launcher.remote().launch.remote()) == 0
