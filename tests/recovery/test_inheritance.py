"""A task's outputs agree with its result, though they rest on what its worker had before it, or on a set's order."""

import contextlib
import importlib
import math
import sys
import threading
from pathlib import Path

import pytest

import upwell
from support import on_node, once_exists, until
from upwell._worker.checkpoint.image.output_snapshots import THREAD_NAME

MODULE = """
import collections, contextvars, ctypes, functools, logging, os, pathlib, random, re, string, time
import numpy as np

count, seen, log = 0, [], logging.getLogger(__name__)
generator, dice = np.random.default_rng(0), random.Random(0)
ROOT, PATTERN, WEIGHTS, OPTIONS = pathlib.Path("/a/b"), re.compile("a"), np.arange(5.0), {"sizes": [1, 2]}

class Episodes:
    by_kind = collections.Counter()

def by_global():
    global count
    count += 1
    return count

def by_list():
    seen.append(None)
    return len(seen)

def by_class():
    Episodes.by_kind["any"] += 1
    return Episodes.by_kind["any"]

def by_generator():
    return int(generator.integers(1000))

def by_default(dice=dice):
    return dice.randrange(1000)

@functools.cache
def shared():
    return iter(range(100))

def by_cache():
    return next(shared())

@functools.cache
def drawn_once():
    return random.random()

def by_cached_draw():
    random.random()
    return drawn_once()

@functools.cache
def by_cached_clock():
    return time.time()

@functools.cache
def by_cached_pid():
    return f"worker-{os.getpid()}"

TABLE, NESTED = np.zeros((300, 300)), {number: [0] for number in range(2000)}

def by_large_array():
    TABLE[-1, -1] += 1
    return float(TABLE[-1, -1])

def by_large_dict():
    NESTED[0][0] += 1
    return NESTED[0][0]

HUGE, STEPS = np.zeros(3 << 20), contextvars.ContextVar("steps")
STEPS.set([0])

def by_huge_array():
    HUGE[-1] += 1
    return float(HUGE[-1])

def by_context():
    STEPS.get()[0] += 1
    return STEPS.get()[0]

def by_folder():
    before = os.getcwd()
    os.chdir("/usr")
    return before

def by_patch():
    string.episodes = getattr(string, "episodes", 0) + 1
    return string.episodes

def by_native_code():
    return ctypes.CDLL(None).rand()

def by_package():
    import serial_numbers
    return serial_numbers.take()

class Player:
    def __call__(self):
        return by_global()

@functools.cache
def square(number):
    return [number * number]

def only_read():
    log.info("read")
    return str(ROOT), bool(PATTERN.match("a")), float(WEIGHTS.sum()), OPTIONS["sizes"][0], square(3), TABLE[0, 0]
"""


@upwell.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def read(self):
        return self.rows


def tell(ledger, read, gate=()):
    upwell.get(ledger.add.remote(row := read()))
    upwell.get(list(gate))
    return row


def thread_names():
    names = []
    for path in Path("/proc/self/task").glob("*/comm"):
        # The one that takes output snapshots never ends.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names.append(path.read_text().strip())
    return names


@pytest.fixture
def episodes(idle_testbed, tmp_path, monkeypatch):
    (tmp_path / "episodes.py").write_text(MODULE)
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "serial_numbers.py").write_text(
        "taken = []\ndef take():\n    taken.append(0)\n    return len(taken)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    monkeypatch.syspath_prepend(tmp_path)
    idle_testbed.start()
    yield importlib.import_module("episodes")
    del sys.modules["episodes"]


def kill_amid_last(testbed, path, task, args, earlier=0):
    """Returns the results, and what the tasks had told."""
    here, doomed = on_node(upwell.get_runtime_context().get_node_id()), testbed.cluster.other_node()["id"]
    ledger, task = Ledger.options(**here).remote(), task.options(**on_node(doomed, soft=True))
    rows = [upwell.get(task.remote(ledger, *args)) for _ in range(earlier)]
    last = task.remote(ledger, *args, gate=[once_exists.options(**here).remote(path)])
    until(lambda: len(upwell.get(ledger.read.remote())) > earlier)
    testbed.kill_node(doomed)
    path.touch()
    return [*rows, upwell.get(last)], upwell.get(ledger.read.remote())


@pytest.mark.parametrize("name", ["by_global", "by_list", "by_class", "by_generator", "by_default", "by_cache"])
def test_what_earlier_tasks_have_left_is_not_drawn_again(idle_testbed, episodes, tmp_path, name):
    read = getattr(episodes, name)

    @upwell.remote(num_cpus=2)
    def play(ledger, gate=()):
        return tell(ledger, read, gate)

    results, told = kill_amid_last(idle_testbed, tmp_path / "go", play, (), earlier=3)
    assert results == told and len(set(told)) > 1


@pytest.mark.parametrize(
    "name",
    ["by_cache", "by_cached_draw", "by_cached_clock", "by_cached_pid", "by_large_array", "by_large_dict", "by_package"],
)
def test_a_second_task_keeps_what_it_has_reached_by_its_argument(idle_testbed, episodes, tmp_path, name):
    play = upwell.remote(num_cpus=2)(tell)
    results, told = kill_amid_last(idle_testbed, tmp_path / "go", play, [getattr(episodes, name)], earlier=1)
    assert results == told


@pytest.mark.parametrize("name", ["by_huge_array", "by_context", "by_folder", "by_patch", "by_native_code"])
def test_a_second_task_keeps_what_no_fingerprint_of_a_variable_shows(idle_testbed, episodes, tmp_path, name):
    play = upwell.remote(num_cpus=2)(tell)
    results, told = kill_amid_last(idle_testbed, tmp_path / "go", play, [getattr(episodes, name)], earlier=1)
    assert results == told and told[0] != told[1]


def test_a_second_task_keeps_what_its_code_does_not_name(idle_testbed, episodes, tmp_path):
    def read():
        return vars(importlib.import_module("episodes"))["by_global"]()

    play = upwell.remote(num_cpus=2)(tell)
    assert kill_amid_last(idle_testbed, tmp_path / "go", play, [read], earlier=1) == ([1, 2], [1, 2])


def test_another_functions_variable_and_an_imports_setting_cost_no_output_snapshots(episodes, tmp_path):
    (tmp_path / "terse.py").write_text("import numpy\nnumpy.set_printoptions(precision=3)\n")

    def play(ledger):
        import terse

        upwell.get(ledger.add.remote(str(terse.numpy.ones(1) / 3)))
        return thread_names()

    ledger, here = Ledger.remote(), upwell.remote(num_cpus=2, **on_node(upwell.get_runtime_context().get_node_id()))
    for _ in range(4):
        upwell.get(here(episodes.by_global).remote())
        assert THREAD_NAME not in upwell.get(here(play).remote(ledger))


def test_so_does_one_that_is_given_an_instance(idle_testbed, episodes, tmp_path):
    play = upwell.remote(num_cpus=2, retry_exceptions=True)(tell)
    assert kill_amid_last(idle_testbed, tmp_path / "go", play, [episodes.Player()], earlier=1) == ([1, 2], [1, 2])


def test_a_task_that_only_reads_its_variables_takes_no_output_snapshots(episodes, tmp_path):
    (tmp_path / "stamped.py").write_text("import time\nSTARTED, STEPS = time.time(), 200\n")
    read = episodes.only_read

    @upwell.remote(num_cpus=2)
    def play(ledger):
        import stamped

        upwell.get(ledger.add.remote((read(), stamped.STEPS)))
        return thread_names()

    ledger = Ledger.remote()
    assert not any(THREAD_NAME in upwell.get(play.remote(ledger)) for _ in range(8))


@pytest.mark.parametrize(
    "walk",
    [
        lambda: [names[it] for names in [{threading.Lock(): n for n in range(500)}] for it in set(names)],
        lambda: [it.__name__ for it in {it for it in vars(math).values() if callable(it)}],
        lambda: [it.__name__ for it in {int, str, float, bytes, list, dict, set, tuple, complex, range, slice, map}],
        lambda: [it.__name__ for it in dict.fromkeys({it for it in vars(math).values() if callable(it)})],
    ],
    ids=["locks", "built-in functions", "built-in classes", "keys"],
)
def test_a_set_of_objects_that_python_hashes_by_address_is_walked_in_one_order(testbed, tmp_path, walk):
    results, told = kill_amid_last(testbed, tmp_path / "go", upwell.remote(num_cpus=2)(tell), [walk])
    assert results == told


def test_a_variable_that_an_earlier_tasks_import_has_read_is_the_same_after_a_restart(
    idle_testbed, tmp_path, monkeypatch
):
    (tmp_path / "settings.py").write_text("import os\nSCALE = os.environ['INHERITANCE_SCALE']\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("INHERITANCE_SCALE", "10")
    idle_testbed.start()

    def read():
        import settings

        return settings.SCALE

    ledger = Ledger.remote()
    task = upwell.remote(num_cpus=2)(tell).options(**on_node(upwell.get_runtime_context().get_node_id(), soft=True))
    upwell.get(task.remote(ledger, read))
    elsewhere = on_node(idle_testbed.cluster.other_node()["id"], soft=True)
    last = task.remote(ledger, read, gate=[once_exists.options(**elsewhere).remote(tmp_path / "go")])
    until(lambda: len(upwell.get(ledger.read.remote())) == 2)
    monkeypatch.setenv("INHERITANCE_SCALE", "1")
    idle_testbed.stop()
    idle_testbed.restart_nodes()
    (tmp_path / "go").touch()
    assert (upwell.get(last), upwell.get(ledger.read.remote())) == ("10", ["10", "10"])
