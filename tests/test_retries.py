"""The limits that a user can set on retries, restarts and the reuse of workers."""

import os

import pytest

import upwell
from support import Counter, attempt, crash, echo, is_running, until
from upwell import get, method, remote
from upwell.exceptions import ActorDiedError, ActorUnavailableError, RayTaskError, WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")


def crash_in(actor, tally, **options):
    return actor.__ray_call__.options(**options).remote(lambda _self: attempt(tally) and crash())


@pytest.mark.parametrize(
    ("options", "attempts"),
    [
        ({}, 1),
        ({"retry_exceptions": True}, 4),
        ({"retry_exceptions": True, "max_retries": 0}, 1),
        ({"retry_exceptions": [LookupError], "max_retries": 1}, 2),
        ({"retry_exceptions": [ValueError]}, 1),
    ],
)
def test_an_exception_is_retried_only_as_asked(tmp_path, options, attempts):
    with pytest.raises(KeyError, match=f"KeyError: {attempts}"):
        get(remote(lambda: {}[attempt(tmp_path / "tally")]).options(**options).remote())


def test_a_retry_has_fresh_arguments_and_makes_new_calls():
    @remote(retry_exceptions=True, max_retries=-1)
    def persist(counter, seen):
        seen.append(get(counter.add.remote()))
        assert seen[0] == 5
        return seen

    assert get(persist.remote(Counter.remote(), [])) == [5]


def test_a_call_s_limit_comes_before_its_method_s_and_that_before_its_actor_s(tmp_path):
    @remote(max_task_retries=1)
    class Flaky:
        @method(retry_exceptions=True)
        def usual(self, tally):
            raise KeyError(attempt(tally))

        @method(retry_exceptions=[KeyError], max_task_retries=2)
        def own(self, tally):
            raise KeyError(attempt(tally))

    flaky = Flaky.remote()
    for attempts, call in enumerate([flaky.usual, flaky.own, flaky.own.options(max_task_retries=3)], 2):
        with pytest.raises(KeyError, match=f"KeyError: {attempts}"):
            get(call.remote(tmp_path / str(attempts)))


@pytest.mark.parametrize(("options", "attempts"), [({}, 4), ({"max_task_retries": 0}, 1), ({"max_task_retries": 5}, 6)])
@pytest.mark.parametrize("max_concurrency", [1, 2])
def test_a_call_that_kills_its_worker_fails_alone(tmp_path, options, attempts, max_concurrency):
    counter = Counter.options(max_restarts=-1, max_concurrency=max_concurrency, **options).remote()
    get(counter.add.remote())
    with pytest.raises(ActorUnavailableError):
        get(crash_in(counter, tmp_path / "tally"))
    assert len((tmp_path / "tally").read_text()) == attempts
    assert get(counter.add.remote()) == 2


@pytest.mark.parametrize("options", [{}, {"max_task_retries": 0}])
def test_max_restarts_counts_over_the_actor_s_whole_life(tmp_path, options):
    counter = Counter.options(max_restarts=2).remote()
    for count in (1, 2):
        with pytest.raises(ActorUnavailableError):
            get(crash_in(counter, tmp_path / "tally", **options))
        assert get(counter.add.remote()) == count
    with pytest.raises(ActorDiedError):
        get(crash_in(counter, tmp_path / "tally", **options))


def test_a_crash_is_the_cause_of_the_error_of_a_task_that_needed_the_result():
    with pytest.raises(RayTaskError) as caught:
        get(echo.remote(remote(max_retries=0)(crash).remote()))
    assert isinstance(caught.value, WorkerCrashedError)
    assert isinstance(caught.value.cause, WorkerCrashedError)


def test_a_kill_that_allows_a_restart_uses_one_up():
    counter = Counter.options(max_restarts=1).remote()
    get(counter.add.remote())
    upwell.kill(counter, no_restart=False)
    assert get(counter.add.remote()) == 2
    upwell.kill(counter, no_restart=False)
    with pytest.raises(ActorDiedError, match="max_restarts"):
        get(counter.add.remote())


def test_a_worker_is_replaced_after_max_calls():
    pids = get([remote(max_calls=1)(os.getpid).remote() for _ in range(10)])
    assert len(set(pids)) == 10
    until(lambda: not any(map(is_running, pids)))
