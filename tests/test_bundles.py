"""Brief tasks reach a worker several at a time, and brief calls leave it so. A program must not be able to tell."""

import os

import pytest

import upwell
from support import CPUS, PATIENCE_S, attempt, crash, until
from upwell.exceptions import WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")

COUNT = 2000


@upwell.remote
def work(number, instead=None):
    return instead() if instead else number


def flood(remote, instead):
    """Returns the refs of many brief calls that have all succeeded, and those of the odd ones in their midst."""
    upwell.get([remote(number) for number in range(COUNT)])
    with upwell.batch():
        before = [remote(number) for number in range(COUNT)]
        odd = [remote(0, each) for each in instead]
        after = [remote(number) for number in range(COUNT)]
    assert upwell.get(before + after, timeout=PATIENCE_S) == 2 * list(range(COUNT))
    return odd


def test_no_brief_task_waits_behind_a_long_one(tmp_path):
    (long,) = flood(work.remote, [lambda: until((tmp_path / "go").exists)])
    (tmp_path / "go").touch()
    assert upwell.get(long)


def test_tasks_that_were_expected_to_be_brief_can_still_run_side_by_side(tmp_path):
    def meet():
        (tmp_path / str(os.getpid())).touch()
        return until(lambda: len(list(tmp_path.iterdir())) >= CPUS - 1)

    assert all(upwell.get(flood(work.remote, [meet] * (CPUS - 1))))


def test_a_crash_fails_only_the_task_that_caused_it():
    (culprit,) = flood(work.options(max_retries=1).remote, [crash])
    with pytest.raises(WorkerCrashedError):
        upwell.get(culprit)


def test_a_task_without_retries_runs_once_and_takes_no_other_with_it(tmp_path):
    (culprit,) = flood(work.options(max_retries=0).remote, [lambda: attempt(tmp_path / "tally") and crash()])
    with pytest.raises(WorkerCrashedError):
        upwell.get(culprit)
    assert attempt(tmp_path / "tally") == 2


def test_a_crash_fails_only_the_call_that_caused_it():
    @upwell.remote(max_restarts=1)
    class Worker:
        def work(self, number, instead=None):
            return instead() if instead else number

    worker = Worker.remote()
    (culprit,) = flood(worker.work.remote, [crash])
    with pytest.raises(WorkerCrashedError):
        upwell.get(culprit)
