"""How errors, exits and crashes reach whoever reads a result."""

import asyncio
import contextlib
import errno
import os
import pickle
import signal
import sys
import threading
import time

import pytest

import upwell
from support import attempt, crash, echo, until
from upwell import get, put, remote
from upwell.exceptions import (
    ActorDiedError,
    ActorUnavailableError,
    GetTimeoutError,
    RayActorError,
    RayError,
    RaySystemError,
    RayTaskError,
    RuntimeEnvSetupError,
    UnserializableException,
    WorkerCrashedError,
)

pytestmark = pytest.mark.usefixtures("engine")


@remote
def throw(make_error):
    raise make_error()


def test_an_error_is_both_the_users_class_and_a_task_error():
    class Refusal(Exception):
        def __init__(self, code):
            super().__init__(code)
            self.code = code

    with pytest.raises(Refusal) as caught:
        get(throw.remote(lambda: Refusal(7)))
    assert isinstance(caught.value, RayTaskError)
    assert type(caught.value.cause) is Refusal
    assert (caught.value.code, caught.value.args) == (7, (7,))


def test_an_error_keeps_its_built_in_fields_even_when_pickled_again():
    with pytest.raises(FileNotFoundError) as caught:
        get(remote(os.stat).remote("/no/such/file"))
    for error in (caught.value, pickle.loads(pickle.dumps(caught.value))):
        assert isinstance(error, RayTaskError)
        assert (error.errno, error.filename) == (errno.ENOENT, "/no/such/file")


def test_a_class_that_forbids_subclasses_gives_a_plain_task_error():
    class Final(Exception):
        def __init_subclass__(cls):
            raise TypeError

    with pytest.raises(RayTaskError) as caught:
        get(throw.remote(Final))
    assert not isinstance(caught.value, Final)
    assert isinstance(caught.value.cause, Final)


def test_an_error_that_does_not_survive_pickling_keeps_its_traceback():
    class Demanding(Exception):
        def __init__(self, first, second):
            super().__init__("the message")

    stand_ins = {
        lambda: Exception("the message", threading.Lock()): RayError,
        lambda: Demanding(1, 2): UnserializableException,
    }
    for make_error, stand_in in stand_ins.items():
        with pytest.raises(RayTaskError, match="the message") as caught:
            get(throw.remote(make_error))
        assert type(caught.value.cause) is stand_in


def test_a_ref_inside_an_error_stays_readable():
    with pytest.raises(ValueError, match="ValueError") as caught:
        get(throw.remote(lambda: ValueError(put("evidence"))))
    assert get(caught.value.args[0]) == "evidence"


def test_a_dependent_task_inherits_the_failure_without_running(tmp_path):
    dependent = remote(lambda path, _value: path.touch()).remote(tmp_path / "ran", throw.remote(KeyError))
    with pytest.raises(KeyError):
        get(echo.remote(dependent))
    assert not (tmp_path / "ran").exists()


def test_a_traceback_shows_the_users_frames_through_nested_tasks():
    @remote
    def inner():
        return 1 / 0

    @remote
    def outer():
        return get(inner.remote())

    with pytest.raises(ZeroDivisionError) as caught:
        get(outer.remote())
    assert type(caught.value.cause) is ZeroDivisionError
    assert "return 1 / 0" in str(caught.value)
    assert "return get(inner.remote())" in str(caught.value)
    assert os.path.dirname(upwell.__file__) not in str(caught.value)


def test_an_exception_is_not_retried(tmp_path):
    with pytest.raises(ZeroDivisionError):
        get(remote(lambda path: attempt(path) / 0).remote(tmp_path / "attempts"))
    assert (tmp_path / "attempts").read_text() == "."


def test_a_returned_exception_is_a_value():
    assert isinstance(get(echo.remote(ValueError())), ValueError)


def test_an_unpicklable_result_fails_its_task():
    with pytest.raises(TypeError, match="Could not serialize the result"):
        get(remote(lambda: threading.Lock()).remote())


def test_exiting_counts_as_a_crash():
    with pytest.raises(WorkerCrashedError):
        get(remote(max_retries=0)(lambda: sys.exit(0)).remote())


@pytest.mark.parametrize("timeout", [None, 60])
def test_getting_a_list_raises_without_waiting_for_what_may_never_end(timeout):
    stuck = echo.options(resources={"absent": 1}).remote(1)
    late = remote(lambda: time.sleep(0.3) or 1 / 0).remote()
    with pytest.raises(ZeroDivisionError):
        get([stuck, put(1), late, stuck], timeout=timeout)
    with pytest.raises(GetTimeoutError):
        get([stuck, put(1)], timeout=0.2)
    upwell.cancel(stuck)


@pytest.mark.parametrize("timeout", [None, 60])
@pytest.mark.parametrize("declared", [False, True])
def test_so_does_a_get_inside_a_task(timeout, declared):
    @remote(deterministic=declared)
    def gather(stuck):
        return get([*stuck, remote(lambda: 1 / 0).remote()], timeout=timeout)

    stuck = echo.options(resources={"absent": 1}).remote(1)
    with pytest.raises(ZeroDivisionError):
        get(gather.remote([stuck]), timeout=30)
    upwell.cancel(stuck)


@pytest.mark.parametrize("error_first", [False, True])
def test_so_does_a_get_that_is_too_long_for_one_request(error_first):
    def fail_at_length():
        raise ZeroDivisionError("x" * 100_000)

    stuck = echo.options(resources={"absent": 1}).remote(1)
    refs = [stuck, *[put(1)] * 20_000, remote(fail_at_length).remote()]
    with pytest.raises(ZeroDivisionError):
        get(refs[::-1] if error_first else refs)
    upwell.cancel(stuck)


def test_a_long_get_with_a_slow_part_keeps_its_order():
    slow = remote(lambda: time.sleep(1.2) or -1).remote()
    numbers = [put(number) for number in range(10)]
    assert get([*numbers * 1000, slow]) == [*list(range(10)) * 1000, -1]


@pytest.mark.parametrize("declared", [False, True])
@pytest.mark.parametrize("raised_early", [False, True])
def test_a_rerun_raises_the_same_error_as_the_first_run(tmp_path, declared, raised_early):
    @remote(num_cpus=0)
    def fail(error):
        until((tmp_path / error.__name__).exists)
        raise error

    @remote(deterministic=declared)
    def gather():
        refs = [fail.remote(KeyError), fail.remote(ValueError)]
        (tmp_path / "ValueError").touch()
        if not raised_early:
            (tmp_path / "KeyError").touch()
            upwell.wait(refs, num_returns=2)
        with pytest.raises((KeyError, ValueError)) as raised:
            get(refs)
        (tmp_path / "KeyError").touch()
        upwell.wait(refs, num_returns=2)
        return crash() if attempt(tmp_path / "attempts") == 1 else isinstance(raised.value, ValueError)

    assert get(gather.remote()) == raised_early


def test_values_that_come_far_apart_keep_their_order():
    slow, slower = (remote(lambda delay_s: time.sleep(delay_s) or delay_s).remote(each) for each in (0.2, 0.5))
    assert get([slower, put(0), slow, slower], timeout=-1) == [0.5, 0, 0.2, 0.5]


@remote
class Doer:
    def do(self, function, *args):
        return function(*args)


@remote
class AsyncDoer:
    async def do(self, function, *args):
        return function(*args)


@pytest.mark.parametrize("cls", [Doer, Doer.options(max_concurrency=2), AsyncDoer])
def test_an_actor_that_exits_ends_for_good_and_its_call_runs_once(cls, tmp_path):
    actor = cls.remote()
    for call in (lambda: sys.exit(attempt(tmp_path / "attempts")), int):
        with pytest.raises(ActorDiedError, match=r"sys\.exit\(1\)"):
            get(actor.do.remote(call))
    assert (tmp_path / "attempts").read_text() == "."


def test_an_actor_that_exits_is_restarted_if_it_asked_to_be(tmp_path):
    actor = Doer.options(max_restarts=1, max_task_retries=1).remote()
    assert get(actor.do.remote(lambda: attempt(tmp_path / "attempts") > 1 or sys.exit()))


def test_an_actor_that_exits_on_a_signal_is_recovered(tmp_path):
    def be_terminated_once():
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        return attempt(tmp_path / "attempts") > 1 or signal.raise_signal(signal.SIGTERM)

    assert get(Doer.remote().do.remote(be_terminated_once))


def test_an_argument_that_cannot_be_unpickled_is_told_from_an_error_of_the_tasks_own():
    class Brittle:
        def __reduce__(self):
            return int, ("no number",)

    for argument in (Brittle(), put(Brittle())):
        with pytest.raises(RaySystemError, match="no number"):
            get(echo.remote(argument))


@pytest.mark.parametrize(
    "error",
    [
        RayActorError(actor_id="ab", error_msg="why", preempted=True),
        ActorDiedError(cause="why"),
        ActorUnavailableError("why", b"ab"),
        RuntimeEnvSetupError(error_message="why"),
        RaySystemError("why", traceback_str="where"),
    ],
)
def test_errors_made_by_hand_keep_their_fields_in_transit(error):
    back = get(echo.remote(error))
    assert (type(back), str(back), vars(back)) == (type(error), "why", vars(error))


def test_an_error_names_its_function_in_full_and_its_actor_by_its_own_repr():
    def divide():
        return 1 / 0

    @remote
    class Arm:
        def __init__(self):
            self.joint = 0

        def __repr__(self):
            return f"Arm(joint={self.joint})"

        def move(self):
            self.joint += 1
            raise ValueError

    for ref, heading in [
        (remote(divide).remote(), r"test_errors\.divide\(\) raised \(pid=\d+\)"),
        (remote(divide).options(name="halve").remote(), r"halve\(\) raised"),
        (Arm.remote().move.remote(), r"Arm\.move\(\) raised \(pid=\d+, repr=Arm\(joint=1\)\)"),
    ]:
        with pytest.raises(RayTaskError, match=f"^{heading}"):
            get(ref)


@pytest.mark.parametrize("signal", [StopIteration, StopAsyncIteration, GeneratorExit, asyncio.CancelledError])
def test_an_error_is_never_taken_for_a_signal_of_pythons(signal):
    def fail():
        raise signal

    ref = upwell.remote(fail).remote()
    error = ref.future().exception()
    assert (type(error), type(error.cause)) == (upwell.exceptions.RayTaskError, signal)


@pytest.mark.skipif(sys.version_info < (3, 11), reason="its code has no table of handlers")
def test_a_signal_is_raised_as_such_only_on_its_way_to_a_clause_that_names_it():
    ref = upwell.remote(lambda: next(iter([]))).remote()

    def fetch():
        try:
            return upwell.get([ref], timeout=60)
        except KeyError:
            return None

    def by_name():
        try:
            with contextlib.nullcontext():
                return [fetch() for _ in range(2)]
        except ValueError:
            return "another error"
        except (OSError, StopIteration):
            return "ended"

    def through_native_code():
        try:
            return list(map(upwell.get, [ref]))
        except StopIteration:
            return "ended"

    def beside_a_clause():
        try:
            next(iter([]))
        except StopIteration:
            return upwell.get(ref)

    assert by_name() == "ended"
    with contextlib.suppress(StopIteration):
        fetch()
    for read in fetch, through_native_code, beside_a_clause:
        with pytest.raises(RayTaskError):
            list(iter(read, None))
