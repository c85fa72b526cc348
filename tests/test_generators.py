"""Tasks and methods that yield."""

import asyncio
import itertools
import os
import time

import numpy as np
import pytest

import upwell
from support import attempt, crash, echo, unreplayable, until
from upwell import get, remote, wait
from upwell.exceptions import NondeterminismError, TaskCancelledError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")


@remote
def count(end, then=None):
    yield from range(end)
    if then:
        then()


def fail():
    raise KeyError("half way")


def test_each_value_can_be_read_before_the_next_is_made(tmp_path):
    @remote
    def slow():
        yield bytes(1 << 20)
        until((tmp_path / "go").exists)
        yield [upwell.put(2)]

    stream = slow.remote()
    assert isinstance(stream, upwell.ObjectRefGenerator)
    assert get(next(stream)) == bytes(1 << 20)
    assert not stream.next_ready()
    assert wait([stream], timeout=0) == ([], [stream])
    (tmp_path / "go").touch()
    assert wait([stream]) == ([stream], [])
    assert get(get(next(stream))) == [2]
    assert list(stream) == []
    assert stream.is_finished()
    assert get(stream.completed()) is None


def test_an_error_is_the_last_ref():
    *values, last = count.remote(2, fail)
    assert get(values) == [0, 1]
    with pytest.raises(KeyError, match="half way"):
        get(last)


def test_a_failed_argument_is_the_only_ref():
    (only,) = count.remote(remote(fail).remote())
    with pytest.raises(KeyError):
        get(only)


def test_tasks_and_coroutines_read_the_generators_of_every_kind_of_actor():
    class Plain:
        def count(self, end):
            yield from range(end)

    class Async:
        async def count(self, end):
            for number in range(end):
                yield await echo.remote(number)

    async def read(actor):
        return [await ref async for ref in actor.count.remote(3)]

    for actor in (remote(Plain).remote(), remote(max_concurrency=2)(Plain).remote(), remote(Async).remote()):
        assert asyncio.run(read(actor)) == [0, 1, 2]
        assert get(remote(lambda actor: get(list(actor.count.remote(3)))).remote(actor)) == [0, 1, 2]


def test_a_paced_generator_stays_within_reach_of_its_reader(tmp_path):
    @remote(_generator_backpressure_num_objects=2)
    def eager():
        for _ in range(20):
            yield attempt(tmp_path / "made")

    stream = eager.remote()
    for taken in range(1, 6):
        assert get(next(stream)) == taken
        until(lambda taken=taken: len((tmp_path / "made").read_text()) == taken + 2)
        assert wait([stream.completed()], timeout=0.01)[0] == []
        assert len((tmp_path / "made").read_text()) == taken + 2
    completed = stream.completed()
    del stream
    get(completed)


def test_a_crash_half_way_repeats_no_value(tmp_path):
    @remote
    def fragile():
        for number in range(10):
            if number == 5 and attempt(tmp_path / "tally") == 1:
                until((tmp_path / "read").exists)
                crash()
            yield number

    stream = fragile.remote()
    first = list(itertools.islice(stream, 5))
    (tmp_path / "read").touch()
    assert get(first + list(stream)) == list(range(10))


@pytest.mark.parametrize("on_divergence", ["warn", "fail", None])
def test_a_rerun_that_yields_other_values_ends_its_stream_unless_it_is_to_go_on(tmp_path, on_divergence):
    @remote(on_divergence=on_divergence)
    def unseeded():
        yield unreplayable()
        if attempt(tmp_path / "tally") == 1:
            until((tmp_path / "read").exists)
            crash()
        yield "from the second run"

    stream = unseeded.remote()
    first = next(stream)
    value = get(first)
    (tmp_path / "read").touch()
    (last,) = stream
    if on_divergence != "warn":
        with pytest.raises(NondeterminismError, match="unseeded"):
            get(last)
    else:
        assert get(last) == "from the second run"
    assert get(first) == value


@pytest.mark.parametrize(
    ("first", "retry", "read", "is_one_run"),
    [
        ("abc", "abcde", "abcde", True),
        ("abc", "dbeafc", "abcdef", True),
        ("abc", "uvwxyz", "abcxyz", False),
        ("abc", "ab", "abc", False),
        ("aab", "abaab", "aabab", False),
    ],
    ids=["the same", "another order", "other values", "fewer", "readings"],
)
@pytest.mark.parametrize("on_divergence", [None, "warn"])
@pytest.mark.parametrize("draws", [True, False])
def test_a_retry_mixes_no_two_draws(draws, on_divergence, first, retry, read, is_one_run):
    @remote(retry_exceptions=True, on_divergence=on_divergence)
    def deal(tries):
        os.urandom(8) if draws else None
        if get(tries.add.remote()) == 1:
            yield from first
            raise OSError
        yield from retry

    counting = {"numbers": itertools.count(1), "add": lambda self: next(self.numbers)}
    refs = list(deal.remote(remote(type("Tries", (), counting)).remote()))
    if is_one_run or on_divergence or not draws:
        assert get(refs) == list(read) or (not draws and is_one_run and sorted(get(refs)) == list(read))
    else:
        assert get(refs[:-1]) == list(first)
        with pytest.raises(NondeterminismError, match=r"deal yielded something different.*on_divergence"):
            get(refs[-1])


@pytest.mark.parametrize("are_read_together", [False, True])
def test_a_retry_goes_on_if_each_item_has_a_time_of_its_own(tmp_path, are_read_together):
    @remote(retry_exceptions=True)
    def rows():
        timed = ((step, time.time()) for step in range(4))
        for step, moment in list(timed) if are_read_together else timed:
            if step == 2 and attempt(tmp_path / "tally") == 1:
                raise OSError
            yield step, moment

    assert [step for step, _ in get(list(rows.remote()))] == [0, 1, 2, 3]


def test_a_generator_that_always_crashes_ends_in_that_error():
    *_, last = count.options(max_retries=0).remote(2, crash)
    with pytest.raises(WorkerCrashedError):
        get(last)


def test_a_cancelled_generator_ends_in_that_error():
    stream = count.options(_generator_backpressure_num_objects=1).remote(10**12)
    next(stream)
    upwell.cancel(stream)
    *_, last = stream
    with pytest.raises(TaskCancelledError):
        get(last)


def test_a_cancelled_generator_method_stops_and_is_never_replayed():
    @remote
    class Source:
        def __init__(self):
            self.made = 0

        def endless(self):
            while True:
                self.made += 1
                yield self.made

        def read(self):
            return self.made

    source = Source.remote()
    stream = source.endless.options(_generator_backpressure_num_objects=1).remote()
    next(stream)
    upwell.cancel(stream)
    with pytest.raises(TaskCancelledError):
        get(stream.completed())
    made = get(source.read.remote())
    upwell.kill(source, no_restart=False)
    assert get(source.read.remote()) == made


def test_a_dynamic_generator_gives_one_ref_to_all_of_its_refs():
    dynamic = count.options(num_returns="dynamic")
    refs = get(dynamic.remote(3))
    assert isinstance(refs, upwell.DynamicObjectRefGenerator)
    assert (len(refs), get(list(refs))) == (3, [0, 1, 2])
    first, last = get(dynamic.remote(1, fail))
    assert get(first) == 0
    with pytest.raises(KeyError):
        get(last)


def test_with_a_fixed_number_of_returns_what_came_before_an_error_stands():
    first, second = count.options(num_returns=2).remote(1, fail)
    assert get(first) == 0
    with pytest.raises(KeyError):
        get(second)


def test_a_stream_cannot_be_passed_on():
    with pytest.raises(TypeError, match="generator"):
        echo.remote(count.remote(1))


def test_a_generator_that_raises_stop_async_iteration_fails():
    def fail():
        raise StopAsyncIteration

    with pytest.raises(upwell.exceptions.RayTaskError) as raised:
        [get(ref) for ref in count.remote(2, fail)]
    assert type(raised.value.cause) is StopAsyncIteration


def test_an_iterator_that_is_returned_may_reuse_its_array():
    @remote(num_returns=3)
    def frames():
        frame = np.zeros(4)
        return (np.add(frame, 1, out=frame) for _ in range(3))

    assert [frame[0] for frame in get(frames.remote())] == [1, 2, 3]
