"""The breakpoints that notice `rdtsc` cannot be noticed themselves."""

import _ctypes
import ctypes
import os
import shutil
import signal
import subprocess

import pytest

import upwell
from upwell._native import Nondeterminism

SOURCE = "long count(void) { return __builtin_ia32_rdtsc(); }\nlong plain(void) { return 1; }\n"


@pytest.fixture
def counter(tmp_path):
    command = ["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", tmp_path / "counter.so"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    return str(tmp_path / "counter.so")


def in_a_fork(count):
    if not (child := os.fork()):
        count()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize(
    "before",
    [
        in_a_fork,
        lambda _: signal.signal(signal.SIGTRAP, signal.SIG_DFL),
        lambda _: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTRAP]),
    ],
    ids=["a fork", "another action", "a mask"],
)
def test_the_code_runs_as_it_would_anywhere(testbed, counter, before):
    @upwell.remote(max_retries=0)
    def does_it_rise():
        (count := ctypes.CDLL(counter).count).restype = ctypes.c_long
        before(count)
        return 0 < count() <= count()

    assert upwell.get(does_it_rise.remote())


def test_a_library_costs_nothing_until_it_reaches_the_instruction(testbed, counter):
    @upwell.remote
    def is_noted_after_each():
        library = ctypes.CDLL(counter)
        Nondeterminism.take()
        return [(function(), Nondeterminism.take())[1] for function in (library.plain, library.count)]

    assert upwell.get(is_noted_after_each.remote()) == [False, True]


def test_a_library_that_takes_the_place_of_an_unloaded_one_is_searched(testbed, counter):
    @upwell.remote
    def is_noted():
        _ctypes.dlclose(ctypes.CDLL(counter)._handle)
        count = ctypes.CDLL(copy).count
        Nondeterminism.take()
        count()
        return Nondeterminism.take()

    copy = shutil.copy(counter, counter + ".copy")
    assert upwell.get(is_noted.remote())
