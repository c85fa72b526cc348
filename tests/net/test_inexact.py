"""An output that needs a snapshot and can have none is saved as inexact, and no replay may then differ from it."""

import ctypes
import fcntl
import functools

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


def test_what_was_in_one_tasks_way_does_not_count_against_the_next(idle_testbed, tmp_path, matrix_by_value):
    @upwell.remote
    def make_folders(is_hindered):
        libc = ctypes.CDLL(None)
        libc.flock(nameless := libc.memfd_create(b"locked", 0), fcntl.LOCK_EX if is_hindered else fcntl.LOCK_UN)
        for _ in range(3):
            libc.mkdir(bytes(tmp_path / matrix.from_entropy()), 0o700)
        libc.close(nameless)

    idle_testbed.start(1, 1)
    upwell.get([make_folders.options(name=name).remote(name == "hindered") for name in ("hindered", "free")])
    assert [it.split()[0] for it in idle_testbed.warnings()] == ["hindered"]


@pytest.mark.program(seconds=25)
def test_a_threads_change_beside_one_endless_operation_goes_ahead_with_a_warning(testbed, folder, library):
    @upwell.remote
    def spin():
        is_done, path = bytearray(4), bytes(folder / "made")
        ctypes.PyDLL(library).make_folder_in_thread(path, ctypes.byref(ctypes.c_int.from_buffer(is_done)))
        any(iter(functools.partial(any, is_done), True))

    upwell.get(spin.remote())
    assert any("without an output snapshot" in it and "keeps the interpreter" in it for it in testbed.warnings())
