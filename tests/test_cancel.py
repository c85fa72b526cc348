"""`cancel`, wherever the work has got to."""

import asyncio
import importlib.util
import os
import threading
import time

import pytest

import upwell
from support import CPUS, PATIENCE_S, Counter, attempt, echo, is_running, once_exists, until
from upwell import cancel, get, remote
from upwell._worker.patching import sites
from upwell.exceptions import RayTaskError, TaskCancelledError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")

FOR_EVER_S = 10**6


@remote(scheduling_strategy="SPREAD")
def sleeper(path):
    attempt(path)
    time.sleep(FOR_EVER_S)


def assert_cancelled(*refs):
    for ref in refs:
        with pytest.raises(TaskCancelledError):
            get(ref)


@pytest.mark.parametrize("force", [False, True])
def test_a_running_task_is_stopped_and_not_retried(tmp_path, force):
    ref = sleeper.remote(tmp_path / "tally")
    until(lambda: (tmp_path / "tally").exists() and (tmp_path / "tally").read_text())
    cancel(ref, force=force)
    assert_cancelled(ref, echo.remote(ref))
    with pytest.raises(WorkerCrashedError if force else RayTaskError):
        get(ref)
    assert (tmp_path / "tally").read_text() == "."


def test_a_task_that_catches_the_interrupt_keeps_its_result(tmp_path):
    @remote
    def stubborn():
        try:
            (tmp_path / "in").touch()
            while True:
                pass
        except KeyboardInterrupt:
            return upwell.get_runtime_context().is_canceled()

    ref = stubborn.remote()
    until((tmp_path / "in").exists)
    cancel(ref)
    assert get(ref) is True


def test_a_task_is_interrupted_only_once_its_import_is_whole(tmp_path):
    (tmp_path / "slow_to_load.py").write_text(
        "import pathlib, support, upwell\n"
        "here = pathlib.Path(__file__).parent\n"
        "(here / 'begun').touch()\n"
        "support.until(upwell.get_runtime_context().is_canceled)\n"
        "__import__('time').sleep(0.1)  # For the signal to come, if it has not.\n"
        "(here / 'whole').touch()\n"
    )

    @remote
    def importer():
        spec = importlib.util.spec_from_file_location("slow_to_load", tmp_path / "slow_to_load.py")
        spec.loader.exec_module(importlib.util.module_from_spec(spec))
        time.sleep(FOR_EVER_S)

    ref = importer.remote()
    until((tmp_path / "begun").exists)
    cancel(ref)
    assert_cancelled(ref)
    assert (tmp_path / "whole").exists()


@pytest.mark.parametrize("call", ["id(0)", "hash(len)", "threading.get_ident()", "[*{len, max}]"])
def test_an_interrupt_that_lands_beneath_a_built_in_is_not_lost(tmp_path, call):
    @remote(max_calls=1)
    def asker():
        def stall(filename):
            """Each asks this of a new file."""
            if filename == "<new>":
                sites.author_of = author_of
                (tmp_path / "begun").touch()
                time.sleep(FOR_EVER_S)
            return author_of(filename)

        author_of, sites.author_of = sites.author_of, stall
        eval(compile(call, "<new>", "eval"), {"threading": threading})
        time.sleep(FOR_EVER_S)

    ref = asker.remote()
    until((tmp_path / "begun").exists)
    cancel(ref)
    assert_cancelled(ref)


def test_tasks_that_wait_for_a_core_a_resource_or_an_argument_never_run(tmp_path):
    unplaceable = sleeper.options(resources={"unobtainium": 1}).remote(tmp_path / "ran")
    dependent = sleeper.remote(unplaceable)
    crowd = [sleeper.remote(tmp_path / "crowd") for _ in range(5 * CPUS)]
    for ref in (dependent, unplaceable, *reversed(crowd)):
        cancel(ref)
        assert_cancelled(ref)
    assert not (tmp_path / "ran").exists()


def test_blocked_tasks_that_share_processes_are_each_interrupted(tmp_path):
    @remote
    def blocked(refs):
        attempt(tmp_path / "tally")
        return get(refs)

    awaited = once_exists.remote(tmp_path / "go", 1)
    refs = [blocked.remote([awaited]) for _ in range(60)]
    until(lambda: (tmp_path / "tally").exists() and len((tmp_path / "tally").read_text()) == 60)
    for ref in refs[::2]:
        cancel(ref)
    assert_cancelled(*refs[::2])
    (tmp_path / "go").touch()
    assert get(refs[1::2]) == [[1]] * 30


@pytest.mark.parametrize("recursive", [False, True])
def test_children_are_cancelled_only_if_asked(tmp_path, recursive):
    @remote
    def parent():
        child = once_exists.remote(tmp_path / "go", "done")
        (tmp_path / "draft").write_text(child.hex())
        (tmp_path / "draft").rename(tmp_path / "child")
        get(child)

    ref = parent.remote()
    until((tmp_path / "child").exists)
    child = upwell.ObjectRef.from_hex((tmp_path / "child").read_text())
    cancel(ref, recursive=recursive)
    assert_cancelled(ref, *[child] * recursive)
    (tmp_path / "go").touch()
    assert recursive or get(child) == "done"


@pytest.mark.parametrize("is_async", [False, True])
def test_a_cancellation_reaches_all_that_came_before_the_interruption_and_nothing_after(tmp_path, is_async):
    children = []

    def submit():
        children.append(once_exists.options(num_cpus=0).remote(tmp_path / "go", "done"))
        if len(children) == 2:
            (tmp_path / "begun").touch()

    def clean_up():
        submit()
        (tmp_path / "children").write_text(" ".join(child.hex() for child in children))

    @remote
    def task():
        try:
            while True:
                submit()
                time.sleep(0.2)
        finally:
            clean_up()

    @remote
    class Actor:
        async def call(self):
            try:
                while True:
                    submit()
                    await asyncio.sleep(0.2)
            finally:
                clean_up()

    ref = Actor.remote().call.remote() if is_async else task.remote()
    until((tmp_path / "begun").exists)
    cancel(ref)
    assert_cancelled(ref)
    *earlier, last = map(upwell.ObjectRef.from_hex, (tmp_path / "children").read_text().split())
    assert_cancelled(*earlier)
    (tmp_path / "go").touch()
    assert get(last) == "done"


def test_what_has_finished_is_left_alone():
    done, stored = echo.remote(1), upwell.put(2)
    get(done)
    cancel(done, force=True)
    cancel(stored)
    assert get([done, stored]) == [1, 2]
    with pytest.raises(TypeError, match="object refs"):
        cancel(Counter.remote())


def test_a_queued_call_takes_no_effect_and_a_running_one_goes_on_to_its_end(tmp_path):
    def linger(self):
        (tmp_path / "in").touch()
        until(upwell.get_runtime_context().is_canceled)
        self.count += 100

    counter = Counter.remote()
    running, queued, kept = counter.__ray_call__.remote(linger), counter.add.remote(10), counter.add.remote(1)
    until((tmp_path / "in").exists)
    with pytest.raises(ValueError, match="force"):
        cancel(running, force=True)
    cancel(queued)
    assert_cancelled(queued)
    cancel(running)
    assert_cancelled(running)
    assert get(kept) == 101


def test_a_call_that_waits_for_a_thread_takes_no_effect(tmp_path):
    counter = Counter.options(max_concurrency=2).remote()
    busy = [counter.__ray_call__.remote(lambda _self: until((tmp_path / "go").exists)) for _ in range(2)]
    queued = counter.add.remote(10)
    cancel(queued)
    assert_cancelled(queued)
    (tmp_path / "go").touch()
    assert get([*busy, counter.add.remote()]) == [True, True, 1]


def test_a_call_that_lacks_an_argument_makes_way_for_those_behind_it(tmp_path):
    counter = Counter.remote()
    stuck, behind = counter.add.remote(once_exists.remote(tmp_path / "go", 10)), counter.add.remote()
    cancel(stuck)
    assert_cancelled(stuck)
    assert get(behind) == 1
    (tmp_path / "go").touch()


def test_a_coroutine_is_cancelled_at_the_same_point_when_it_is_replayed(tmp_path):
    @remote
    class Waiter:
        def __init__(self):
            self.events = []

        async def wait(self):
            self.events.append("began")
            try:
                await asyncio.sleep(FOR_EVER_S)
            finally:
                self.events.append("ended")

        async def read(self):
            (tmp_path / "pid").write_text(str(os.getpid()))
            return self.events

    waiter = Waiter.remote()
    cancelled, _waiting = waiter.wait.remote(), waiter.wait.remote()
    until(lambda: len(get(waiter.read.remote())) == 2)
    cancel(cancelled)
    assert_cancelled(cancelled)
    pid = int((tmp_path / "pid").read_text())
    upwell.kill(waiter, no_restart=False)
    until(lambda: not is_running(pid))
    assert get(waiter.read.remote()) == ["began", "began", "ended"]
    upwell.kill(waiter)


def test_a_deterministic_parent_takes_its_deterministic_children_with_it(tmp_path):
    @remote(deterministic=True)
    def child():
        try:
            (tmp_path / "begun").touch()
            until((tmp_path / "never").exists)
        except KeyboardInterrupt:
            (tmp_path / "stopped").touch()

    parent = remote(deterministic=True)(lambda: get(child.remote())).remote()
    until((tmp_path / "begun").exists)
    cancel(parent)
    until((tmp_path / "stopped").exists)


def test_each_cancel_interrupts_a_task_once(tmp_path):
    @upwell.remote
    def stubborn():
        try:
            (tmp_path / "begun").touch()
            until(lambda: False)
        except KeyboardInterrupt:
            (tmp_path / "caught").touch()
            until(lambda: False)

    ref = stubborn.remote()
    until((tmp_path / "begun").exists)
    upwell.cancel(ref)
    until((tmp_path / "caught").exists)
    assert not upwell.wait([ref], timeout=0.2)[0]
    upwell.cancel(ref)
    with pytest.raises(TaskCancelledError):
        upwell.get(ref, timeout=PATIENCE_S / 2)
