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


def test_each_output_is_told_only_of_the_readings_since_the_last(testbed, counter):
    @upwell.remote
    def is_noted_at_each_output():
        library = ctypes.CDLL(counter)
        Nondeterminism.take()
        functions = library.count, library.plain, library.count
        return [(it(), Nondeterminism.look_at_threads(), Nondeterminism.take())[2] for it in functions]

    assert upwell.get(is_noted_at_each_output.remote()) == [True, False, True]


def test_an_installed_librarys_claimed_readings_are_true_and_unnoted(testbed, tmp_path):
    source = """
    long counter(void) { return __builtin_ia32_rdtsc(); }
    long ordered(void) { unsigned core; return __builtin_ia32_rdtscp(&core); }
    long wide(void) { long it; __asm__ volatile("1: rdrand %%r9; jnc 1b; mov %%r9, %0" : "=r"(it) :: "r9"); return it; }
    long narrow(void) { long it = -1; __asm__ volatile("1: rdrand %k0; jnc 1b" : "+d"(it)); return it; }
    """
    (path := tmp_path / "site-packages" / "draws.so").parent.mkdir()
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", path], input=source, text=True, check=True)

    @upwell.remote
    def read():
        functions = [ctypes.CDLL(path)[name] for name in ("counter", "ordered", "counter", "wide", "wide", "narrow")]
        for function in functions:
            function.restype = ctypes.c_ulong
        Nondeterminism.take()
        with upwell.unrecorded(saves=False):
            readings = [function() for function in functions]
        return readings, Nondeterminism.take(), functions[0]() and Nondeterminism.take()

    (first, second, third, wide, other, narrow), *noted = upwell.get(read.remote())
    assert 0 < first < second < third
    assert wide != other
    assert narrow < 2**32 < max(wide, other)
    assert noted == [False, True]
