"""Runs Python's own tests of the modules that a worker patches, inside a task or an actor."""

import asyncio
import importlib
import importlib.util
import io
import os
import queue
import subprocess
import threading
import time
import unittest

import pytest

import upwell
from upwell._worker.patching.user_code import origins

# Each module, with the tests that are left out. journal/bugs/R6 says why.
MODULES = {
    "asyncio.test_futures": [],
    "asyncio.test_timeouts": [],
    "asyncio.test_waitfor": [],
    "datetime": [],
    "fcntl": [],
    "fileio": [],
    "glob": [],
    "hash": [],
    "httplib": [],
    "importlib.source.test_file_loader": [],
    "mmap": [],
    "os": ["test_unpickable", "test_resource_warning"],
    "pathlib": [],
    "random": ["test_gammavariate_alpha"],
    "set": [],
    "shutil": [],
    "sqlite3": ["test_database_keyword"],
    "tempfile": ["test_unexpected_error"],
    "uuid": [],
}
# Those of waiting, which are run in an actor with turns. What is left out needs the main thread or processes, counts
# the engine's threads, or looks inside a thread that has not ended for the operating system.
MODULES_OF_WAITING = {
    "asyncio.test_locks": [],
    "asyncio.test_queues": [],
    "concurrent_futures": ["ProcessPool", "test_hang_gh94440"],
    "queue": [],
    "threading": ["InterruptMain", "test_main_thread", "test_tstate_lock"],
    "threading_local": [],
}


def cases_in(suite):
    for member in suite:
        yield from cases_in(member) if isinstance(member, unittest.TestSuite) else [member]


def failures_in(module, left_out, folder):
    os.chdir(folder)
    importlib.import_module("test.support").use_resources = []
    suite = unittest.defaultTestLoader.loadTestsFromName(f"test.test_{module}")
    cases = [case for case in cases_in(suite) if not any(name in case.id() for name in left_out)]
    result = unittest.TextTestRunner(io.StringIO()).run(unittest.TestSuite(cases))
    assert result.testsRun
    return [report for _, report in result.failures + result.errors]


@pytest.fixture(scope="module")
def node():
    pytest.importorskip("test.test_os", reason="this Python was installed without its tests")
    with upwell.init(num_cpus=1, log_to_driver=False):
        yield


@pytest.mark.parametrize("module", MODULES)
def test_a_patched_module_passes_its_own_tests(node, module, tmp_path):
    if not importlib.util.find_spec(f"test.test_{module}"):
        pytest.skip("this version of Python has no such tests")
    task = upwell.remote(max_calls=1, max_retries=0)(failures_in)
    assert upwell.get(task.remote(module, MODULES[module], tmp_path)) == []


@pytest.mark.timeout(600)
@pytest.mark.parametrize("module", MODULES_OF_WAITING)
def test_a_module_of_waiting_passes_its_own_tests_in_turns(node, module, tmp_path):
    @upwell.remote(num_cpus=0, max_concurrency=2)
    class Host:
        def run(self):
            origins.own_package += tuple(importlib.import_module("test").__path__)  # A library's waits take no turns.
            return failures_in(module, MODULES_OF_WAITING[module], tmp_path)

    if not importlib.util.find_spec(f"test.test_{module}"):
        pytest.skip("this Python has no such tests")
    assert upwell.get(Host.remote().run.remote()) == []


def test_waits_in_turns_refuse_and_keep_timeouts_as_pythons_do(node):
    def error_of(call, *args):
        try:
            call(*args)
        except Exception as error:
            return type(error)

    def use_waits(_self=None):
        lock, items, condition = threading.Lock(), queue.SimpleQueue(), threading.Condition()
        errors = [error_of(lock.acquire, *it) for it in ((False, 1), (True, -2), (True, 1e100), (True, "1"))]
        errors += [error_of(items.get, True, it) for it in (-1, "1", 0.001)]
        condition.acquire = lambda: "assigned"
        (thread := threading.Thread(target=time.sleep, args=[0.01])).start()
        thread.join()
        looks = []

        def is_over():
            looks.append(upwell.get(upwell.remote(num_cpus=0)(lambda: time.sleep(0.1)).remote()))
            threading.Timer(0.001, lambda: (condition.__enter__(), condition.notify(), condition.release())).start()
            return len(looks) > 20

        with condition:
            is_met = condition.wait_for(is_over, 0.3)
        return errors, condition.acquire(), "stopped" in repr(thread), thread in threading.enumerate(), is_met

    host = upwell.remote(num_cpus=0, max_concurrency=2)(type("Host", (), {"use_waits": use_waits})).remote()
    assert upwell.get(host.use_waits.remote()) == use_waits()


def test_a_command_without_its_words_is_a_type_error(node):
    with pytest.raises(TypeError):
        upwell.get(upwell.remote(lambda: subprocess.Popen(shell=True)).remote())


@pytest.mark.parametrize("name", ["wait", "as_completed"])
def test_asyncio_refuses_one_future_in_place_of_several(node, name):
    async def misuse():
        waiting = getattr(asyncio, name)(asyncio.Future())
        return await waiting if name == "wait" else list(waiting)

    with pytest.raises(TypeError, match="futures"):
        upwell.get(upwell.remote(lambda: asyncio.run(misuse())).remote())


def test_an_actors_thread_is_dead_in_a_fork_and_has_reported_its_error_once_joined(node):
    @upwell.remote
    class Host:
        def run(self):
            release, reports = threading.Event(), []
            threading.excepthook = lambda failure: reports.append(time.sleep(0.2) or failure.exc_type)
            (thread := threading.Thread(target=lambda: release.wait() / 0)).start()
            if not (child := os.fork()):
                os._exit(thread.is_alive())
            status = os.waitpid(child, 0)[1]
            release.set()
            thread.join()
            return status, reports[:]

    assert upwell.get(Host.remote().run.remote()) == (0, [ZeroDivisionError])
