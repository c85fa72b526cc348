"""Work that leaves a marker and ends its own process gets past that, though no replay could repeat its outputs."""

import ctypes
import functools
import math
import os
import time

import pytest

import upwell
from interception import matrix
from upwell._worker.replay import outside
from upwell.exceptions import NondeterminismError


def crash_once(marker):
    if not marker.exists():
        marker.write_text("crashed")
        os._exit(1)


def crash_once_natively(marker):
    if ctypes.CDLL(None).mkdir(bytes(marker), 0o700) == 0:
        os.kill(os.getpid(), 9)


def crash_once_slowly(marker):
    """A snapshot falls between its look and its change, and another between that and its end."""
    if not marker.exists():
        time.sleep(0.2)
        marker.mkdir()
        time.sleep(0.2)
        os._exit(1)


def step(source, crash, folder, ledger, number):
    key = f"{number}-{source()}"
    upwell.get(ledger.add.remote(key))
    matrix.append(folder, key)
    if number > 0:
        crash(folder / f"marker{number}")
    return key


def run(runner, crash, folder, ledger, source=matrix.from_entropy):
    each = functools.partial(step, source, crash, folder, ledger)
    if runner == "task":
        return upwell.get(upwell.remote(matrix.in_turn).remote(each))
    options = {"max_concurrency": 2} if runner == "threaded_actor" else {"num_cpus": 0}
    actor = upwell.remote(**options)(matrix.AsyncStepper if runner == "async_actor" else matrix.Stepper).remote()
    return [upwell.get(actor.step.remote(each, number)) for number in range(matrix.KEYS)][-1]


@pytest.mark.program(seconds=4)
@pytest.mark.parametrize("crash", [crash_once, crash_once_natively, crash_once_slowly])
@pytest.mark.parametrize("runner", ["task", "actor", "threaded_actor", "async_actor"])
def test_it_ends_with_the_keys_that_it_has_shown(testbed, folder, runner, crash, matrix_by_value):
    keys = run(runner, crash, folder, ledger := matrix.Ledger.remote())
    assert len(keys) == matrix.KEYS and keys == matrix.told(folder, ledger) == matrix.lines(folder, ledger)
    assert [
        it for it in testbed.warnings() if crash is not crash_once_natively or "earlier output snapshot" not in it
    ] == []


def from_race_with_no_freeze():
    """However long its restores take, none passes for a frozen machine."""
    outside._MAX_GAP_S = math.inf
    return matrix.from_race()


@pytest.mark.parametrize("source", [matrix.from_race, from_race_with_no_freeze])
def test_one_that_always_crashes_still_fails(testbed, folder, source, matrix_by_value):
    def crash(marker):
        ctypes.CDLL(None).mkdir(bytes(marker), 0o700)
        os._exit(1)

    with pytest.raises(NondeterminismError, match="call number 1, to add, was different"):
        run("task", crash, folder, ledger := matrix.Ledger.remote(), source)
    assert len(matrix.told(folder, ledger)) == 2
    assert any("earlier output snapshot" in it for it in testbed.warnings())
