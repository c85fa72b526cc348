"""A call that fails is undone only if nobody has seen it, and a cancelled task cleans up whatever becomes of it."""

import asyncio
import ctypes
import os
import select
import signal
import threading
import time

import pytest

import upwell
from support import PATIENCE_S, crash, unreplayable, until
from upwell import get, remote
from upwell.exceptions import RayError, TaskCancelledError

pytestmark = pytest.mark.usefixtures("on_cluster")
with_and_without_images = pytest.mark.parametrize("checkpoint", ["auto", "pickle"])
NO_RETRIES = {"max_restarts": -1, "max_task_retries": 0, "num_cpus": 0}


@remote(num_cpus=0)
class Book:
    def __init__(self):
        self.lines = []

    def add(self, *lines):
        self.lines += lines
        return self.lines


@remote(num_cpus=0)
def never():
    time.sleep(600)


def kill_worker(actor):
    os.kill(get(actor.__ray_call__.remote(lambda _: os.getpid())), signal.SIGKILL)


def spin():
    while True:
        pass


def deadlock():
    lock, mutex = ctypes.CDLL(None).pthread_mutex_lock, ctypes.create_string_buffer(64)
    lock(mutex)
    lock(mutex)


STOPS = {
    "sleep": lambda: time.sleep(600),
    "event": lambda: threading.Event().wait(),
    "get": lambda: get(never.remote()),
    "spin": spin,
    "native": deadlock,
}


@with_and_without_images
@pytest.mark.parametrize("stop", STOPS)
def test_a_threads_call_that_a_reply_has_shown_is_unwound_once(checkpoint, stop):
    @remote(max_concurrency=3, checkpoint=checkpoint, **NO_RETRIES)
    class Server:
        def __init__(self, book):
            self.book, self.lock, self.has_begun, self.begun = book, threading.Lock(), threading.Event(), 0

        def stick(self, stop):
            with self.lock:
                self.begun += 1
                try:
                    self.has_begun.set()
                    stop()
                finally:
                    get(self.book.add.remote("cleaned up"))

        def look(self):
            self.has_begun.wait()
            time.sleep(0.05)
            return self.begun

        def look_alone(self):
            with self.lock:
                return self.begun

    server = Server.remote(book := Book.remote())
    stuck = server.stick.remote(STOPS[stop])
    assert get(server.look.remote()) == 1
    for _ in range(2):
        kill_worker(server)
        with pytest.raises(RayError):
            get(stuck)
        assert get(server.look_alone.options(max_task_retries=-1).remote()) == 1
        assert get(book.add.remote()) == ["cleaned up"]


@with_and_without_images
def test_a_coroutine_that_a_reply_has_shown_is_unwound_and_what_it_awaited_goes_on(checkpoint):
    @remote(checkpoint=checkpoint, **NO_RETRIES)
    class Server:
        begun = waiting = 0

        def __init__(self):
            self.go, self.loading = asyncio.Event(), None

        async def predict(self):
            self.loading = self.loading or asyncio.create_task(self.go.wait())
            self.begun, self.waiting = self.begun + 1, self.waiting + 1
            try:
                return await self.loading
            finally:
                self.waiting -= 1

        async def look(self):
            return self.begun, self.waiting, self.loading.done()

    server = Server.remote()
    stuck, look = server.predict.remote(), server.look.options(max_task_retries=-1)
    assert get(look.remote()) == (1, 1, False)
    for _ in range(2):
        kill_worker(server)
        with pytest.raises(RayError):
            get(stuck)
        until(lambda: get(look.remote())[1] == 0)
        assert get(look.remote()) == (1, 0, False)


@with_and_without_images
@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_shown", [False, True])
def test_a_call_that_keeps_crashing_is_undone_unless_it_was_shown(tmp_path, checkpoint, is_async, is_shown):
    def is_time():
        (tmp_path / "begun").touch()
        return (tmp_path / "crash").exists()

    class Threaded:
        level = 1

        def spoil(self):
            self.level = 2
            while not is_time():
                time.sleep(0.05)
            crash()

        def look(self, shows):
            return shows and self.level

    class Async(Threaded):
        async def spoil(self):
            self.level = 2
            while not is_time():
                await asyncio.sleep(0.05)
            crash()

    actor = remote(max_concurrency=2, checkpoint=checkpoint, **NO_RETRIES)(Async if is_async else Threaded).remote()
    spoiling, look = actor.spoil.remote(), actor.look.options(max_task_retries=-1)
    until((tmp_path / "begun").exists)
    level = get(look.remote(is_shown)) or 1
    (tmp_path / "crash").touch()
    with pytest.raises(RayError):
        get(spoiling)
    assert get(look.remote(True)) == level


@with_and_without_images
def test_a_call_that_was_shown_is_kept_though_a_task_of_its_own_keeps_crashing(tmp_path, checkpoint):
    async def blow_up():
        while not (tmp_path / "crash").exists():
            await asyncio.sleep(0.05)
        crash()

    @remote(checkpoint=checkpoint, **NO_RETRIES)
    class Server:
        level = 1

        async def spoil(self):
            self.level = 2
            await asyncio.gather(blow_up())

        async def look(self):
            return self.level

    server = Server.remote()
    spoiling, look = server.spoil.remote(), server.look.options(max_task_retries=-1)
    assert get(look.remote()) == 2
    (tmp_path / "crash").touch()
    with pytest.raises(RayError):
        get(spoiling)
    for _ in range(2):
        time.sleep(0.2)
        assert get(look.remote()) == 2
        upwell.kill(server, no_restart=False)


@with_and_without_images
@pytest.mark.parametrize("delay_s", [0, 1])
def test_a_task_that_outlives_its_failed_call_is_cancelled_once_it_has_crashed_again(tmp_path, checkpoint, delay_s):
    cues = [remote(num_cpus=0)(lambda: until((tmp_path / "crash").exists)).remote()]

    @remote(checkpoint=checkpoint, **NO_RETRIES)
    class Server:
        async def spoil(self):
            # Only cuts could bring this back.
            self.token = checkpoint == "pickle" or unreplayable()
            self.task = asyncio.create_task(self.blow_up())
            await asyncio.Event().wait()

        async def blow_up(self):
            await cues[0]
            await asyncio.sleep(delay_s)
            crash()

        async def look(self):
            return self.token, self.task.cancelled()

    server = Server.remote()
    spoiling, look = server.spoil.remote(), server.look.options(max_task_retries=-1)
    token, _ = get(look.remote())
    (tmp_path / "crash").touch()
    with pytest.raises(RayError):
        get(spoiling)
    until(lambda: get(look.remote()) == (token, True))
    kill_worker(server)
    assert get(look.remote()) == (token, True)


def test_a_loop_that_is_slow_to_be_made_is_not_taken_for_a_thread_of_the_failed_call():
    def hold_up_loops():
        from upwell._worker.concurrency.loops import Loops

        make = Loops.__init__
        Loops.__init__ = lambda *args: (select.select([], [], [], 0.2), make(*args))[1]

    class Delay:
        def __reduce__(self):
            return hold_up_loops, ()

    @remote(**NO_RETRIES)
    class Server:
        count, delay = 0, Delay()

        async def add(self):
            self.count += 1
            return self.count

        async def spoil(self):
            await asyncio.Event().wait()

    server = Server.remote()
    add = server.add.options(max_task_retries=-1)
    spoiling = server.spoil.remote()
    assert get(add.remote()) == 1
    kill_worker(server)
    with pytest.raises(RayError):
        get(spoiling)
    assert get(add.remote(), timeout=PATIENCE_S) == 2


@pytest.mark.parametrize("is_task", [False, True])
def test_a_coroutine_that_the_last_output_snapshot_found_on_its_way_to_a_crash_is_stopped_there(is_task):
    @remote(**NO_RETRIES)
    class Server:
        async def spoil(self, book):
            self.token, self.is_shown, self.has_cleaned_up = unreplayable(), asyncio.Event(), False
            await (asyncio.shield(self.blow_up(book)) if is_task else self.blow_up(book))

        async def blow_up(self, book):
            await self.is_shown.wait()
            try:
                get(book.add.remote(self.token))
                crash()
            finally:
                self.has_cleaned_up = True

        async def look(self):
            return self.token, self.has_cleaned_up

        async def go(self):
            asyncio.get_running_loop().call_later(0.1, self.is_shown.set)

    server, book = Server.remote(), Book.remote()
    spoiling, look = server.spoil.remote(book), server.look.options(max_task_retries=-1)
    token, _ = get(look.remote())
    server.go.options(max_task_retries=-1).remote()
    with pytest.raises(RayError):
        get(spoiling)
    until(lambda: get(look.remote()) == (token, True))
    assert get(book.add.remote()) == [token]


def test_a_call_is_not_failed_again_if_its_actor_ends_while_it_is_unwound():
    @remote(num_cpus=0)
    class Account:
        def pay(self, book):
            try:
                get(book.add.remote("paid"))
                time.sleep(600)
            finally:
                time.sleep(600)

    account, book = Account.remote(), Book.remote()
    paying = account.pay.remote(book)
    until(lambda: get(book.add.remote()))
    upwell.cancel(paying)
    upwell.kill(account, no_restart=False)
    upwell.wait([paying])
    # A second answer would release a result that nobody holds.
    del paying
    get(book.add.remote())
    upwell.kill(account)
    with pytest.raises(upwell.exceptions.ActorDiedError, match="killed"):
        get(account.__ray_ready__.remote(), timeout=20)
    assert get(book.add.remote()) == ["paid"]


def test_an_actor_that_cannot_live_with_what_it_has_shown_dies():
    @remote(num_cpus=0)
    class Account:
        def pay(self, book):
            try:
                get(book.add.remote("paid"))
                time.sleep(600)
            finally:
                crash()

    account, book = Account.remote(), Book.remote()
    paying = account.pay.remote(book)
    until(lambda: get(book.add.remote()))
    upwell.cancel(paying)
    upwell.kill(account, no_restart=False)
    with pytest.raises(upwell.exceptions.ActorDiedError, match="no worker lives through"):
        get(account.__ray_ready__.remote())


@with_and_without_images
@pytest.mark.parametrize("stop", ["sleep", "get", "native"])
def test_a_stuck_call_that_is_cancelled_and_killed_keeps_what_others_have_seen(checkpoint, stop):
    @remote(num_cpus=0, checkpoint=checkpoint)
    class Account:
        balance, is_busy = 10, False

        def __init__(self):
            self.has_no_pickle = (it for it in ())

        def pay(self, book, stop):
            self.balance, self.is_busy = self.balance - 1, True
            try:
                get(book.add.remote("paid"))
                stop()
            finally:
                self.is_busy = False
                get(book.add.remote("cleaned up"))

        def look(self):
            return self.balance, self.is_busy

    account, book = Account.remote(), Book.remote()
    paying = account.pay.remote(book, STOPS[stop])
    until(lambda: get(book.add.remote()))
    upwell.cancel(paying, recursive=False)
    for _ in range(2):
        upwell.kill(account, no_restart=False)
        with pytest.raises(TaskCancelledError):
            get(paying)
        assert get(account.look.remote()) == (9, False)
        assert get(book.add.remote()) == ["paid", "cleaned up"]


@with_and_without_images
@pytest.mark.parametrize("options", [{}, {"max_concurrency": 2}], ids=str)
def test_a_call_that_has_ended_another_actor_is_not_undone(tmp_path, checkpoint, options):
    @remote(num_cpus=0.01)
    class Helper:
        def __ray_shutdown__(self):
            (tmp_path / "ended").touch()

    @remote(checkpoint=checkpoint, **NO_RETRIES, **options)
    class Supervisor:
        def __init__(self):
            self.helpers = [Helper.remote(), Helper.remote()]

        def shrink(self):
            self.helpers.pop()
            time.sleep(600)

        def count(self):
            return len(get([helper.__ray_ready__.remote() for helper in self.helpers]))

    supervisor = Supervisor.remote()
    assert get(supervisor.count.remote()) == 2
    pid = get(supervisor.__ray_call__.remote(lambda _: os.getpid()))
    shrinking = supervisor.shrink.remote()
    until((tmp_path / "ended").exists)
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(RayError):
        get(shrinking)
    for _ in range(2):
        assert get(supervisor.count.options(max_task_retries=-1).remote()) == 1
        kill_worker(supervisor)


@pytest.mark.parametrize("variables", [{}, {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}], ids=str)
@pytest.mark.parametrize("when", ["begin", "rollback"])
def test_a_cancelled_task_that_loses_its_worker_cleans_up_to_the_end(tmp_path, variables, when):
    @remote(num_cpus=0, max_calls=1, runtime_env={"env_vars": variables})
    def work(book):
        if when == "begin":
            get(book.add.remote(os.getpid(), "begin"))
        try:
            if when == "rollback":
                get(book.add.remote(os.getpid(), "begin"))
            time.sleep(600)
        except KeyboardInterrupt:
            get(book.add.remote("rollback"))
            until((tmp_path / "go").exists)
            time.sleep(1.5)
            get(book.add.remote("released"))
            raise
        get(book.add.remote("commit"))

    task = work.remote(book := Book.remote())
    pid = until(lambda: get(book.add.remote()))[0]
    if when == "begin":
        os.kill(pid, signal.SIGSTOP)
    upwell.cancel(task, recursive=False)
    until(lambda: when in get(book.add.remote()))
    os.kill(pid, signal.SIGKILL)
    (tmp_path / "go").touch()
    with pytest.raises(TaskCancelledError):
        get(task)
    assert get(book.add.remote())[1:] == ["begin", "rollback", "released"]
