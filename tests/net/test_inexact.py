"""An output that needs a snapshot and can have none is saved as inexact, and no replay may then differ from it."""

import ctypes
import fcntl

import pytest

import upwell
from net import matrix
from recovery.pauses import kill_paused
from upwell.exceptions import NondeterminismError


@upwell.remote
def beside_an_obstacle(program, folder, ledger):
    """No snapshot holds a lock on a file that has no name."""
    libc = ctypes.CDLL(None)
    libc.flock(libc.memfd_create(b"locked", 0), fcntl.LOCK_EX)
    return program.step(folder, ledger, 1)


@pytest.mark.parametrize("output", ["call", "folder"])
def test_it_warns_and_its_replay_fails_before_a_second_version_takes_effect(testbed, folder, output, matrix_by_value):
    (folder / "shown").mkdir()
    program, ledger = matrix.Program("task", "default", "entropy", output, "after"), matrix.Ledger.remote()
    result = beside_an_obstacle.remote(program, folder, ledger)
    kill_paused(folder)
    with pytest.raises(NondeterminismError):
        upwell.get(result)
    assert len(program.shown(folder, ledger)) == 1
    assert any("without an output snapshot" in it and "holds a lock" in it for it in testbed.warnings())
