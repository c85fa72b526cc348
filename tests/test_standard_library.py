"""Runs Python's own tests of the modules that a worker patches, inside a task."""

import asyncio
import importlib
import importlib.util
import io
import os
import subprocess
import threading
import time
import unittest

import pytest

import upwell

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
