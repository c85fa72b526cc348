"""Counts what an empty task and an empty call cost their worker and the log. A change that adds to that fails here.

A checkpoint may come between any two steps, so the typical step counts.
"""

import functools
import os
import re
import shutil
import statistics
import subprocess
from pathlib import Path

import pytest

import upwell
from counted_steps import STEPS, begin_counting, count_calls, echoing_thread, empty, end_counting, pid, trace_at
from support import until

BEGINNING = re.compile(r'^sendto\(\d+, ".*\\21", \d+, .* = 1\d$', re.MULTILINE)
"""A task says that it begins unless it is known to be brief, and a tracer can make any task slow."""


@upwell.remote(num_cpus=0)
class Actor:
    def empty(self, *_):
        pass

    def run(self, function):
        return function()


class Worker:
    """Runs one step at a time, all in one process."""

    def __init__(self, kind):
        actor = Actor.remote() if kind == "call" else None
        self._empty = actor.empty if actor else upwell.remote(empty)
        self._run = actor.run.remote if actor else lambda function: upwell.remote(function).remote()
        self.run_empty_steps(20)

    def run(self, function):
        return upwell.get(self._run(function))

    def run_empty_steps(self, count=STEPS):
        for _ in range(count):
            upwell.get(self._empty.remote())


@pytest.fixture
def start_worker(own_cluster, monkeypatch):
    def start(kind):
        monkeypatch.setenv("UPWELL_SNAPSHOT_INTERVAL_S", "off")
        own_cluster.up(1, 1)
        upwell.init(own_cluster.address)
        return Worker(kind)

    return start


@pytest.mark.parametrize(("kind", "most"), [("task", 32), ("call", 36)])
def test_an_empty_step_makes_few_calls_in_python(start_worker, kind, most):
    worker = start_worker(kind)
    worker.run(begin_counting)
    worker.run_empty_steps()
    steps = worker.run(end_counting)
    assert len(steps) > STEPS
    assert 0 < statistics.median(steps) <= most


def test_a_modules_function_is_loaded_once_however_many_make_it_remote(start_worker):
    worker = start_worker("task")
    worker.run(begin_counting)
    for _ in range(STEPS):
        worker.run(empty)
    assert 0 < statistics.median(worker.run(end_counting)) <= 45


@pytest.mark.parametrize(("what", "most"), [("task", 3), ("call", 3), ("get", 3)])
def test_a_task_submits_and_gets_with_one_function_in_python(start_worker, what, most):
    def count():
        task, actor = upwell.remote(num_cpus=0)(abs), Actor.remote()
        ref = task.remote(1)
        acts = {
            "task": lambda: task.remote(1),
            "call": lambda: actor.empty.remote(1, "a"),
            "get": lambda: upwell.get(ref),
        }
        return count_calls(acts[what])

    assert 0 < start_worker("task").run(count) <= most


@pytest.mark.parametrize("kind", ["task", "call"])
def test_appends_to_a_bare_descriptor_run_no_python(start_worker, tmp_path, kind):
    def count_first():
        begin_counting()
        trace_at(path)()
        return end_counting()[0]

    worker, path = start_worker(kind), tmp_path / "trace"
    assert worker.run(lambda: count_calls(trace_at(path))) == 0
    firsts = [worker.run(count_first) for _ in range(9)]
    assert statistics.median(firsts) <= {"task": 50, "call": 0}[kind], "A warm task looks at what it has inherited"
    until(lambda: len(path.read_text().split()) == STEPS + len(firsts))


def system_calls(process, act, trace, *options):
    with subprocess.Popen(["strace", *options, "-o", trace, "-p", str(process)]) as tracer:
        until(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{process}/status").read_text())
        act()
        tracer.terminate()
    return trace.read_text()


@pytest.mark.skipif(not shutil.which("strace"), reason="It needs strace")
def test_threads_wake_each_other_with_no_trap(start_worker, tmp_path):
    worker = start_worker("task")
    process = worker.run(lambda: echoing_thread()(os.getpid))
    echo = functools.partial(worker.run, lambda: [echoing_thread()(int) for _ in range(10 * STEPS)])
    trace = system_calls(process, echo, tmp_path / "trace", "-f")
    assert trace.count("futex(") > STEPS
    assert len(re.findall(r"--- SIGSYS .*futex", trace)) < STEPS // 10


@pytest.mark.skipif(not shutil.which("strace"), reason="It needs strace")
@pytest.mark.parametrize(("kind", "after_reading"), [("task", "getcwd sendto"), ("call", "sendto")])
def test_an_empty_step_makes_few_system_calls_and_one_message(start_worker, tmp_path, kind, after_reading):
    worker = start_worker(kind)
    process = worker.run(pid)
    trace = BEGINNING.sub("", system_calls(process, worker.run_empty_steps, tmp_path / "trace"))
    waits = {"ppoll", "sched_yield"}  # How long it spins depends on the machine's load.
    names = " ".join(it for it in re.findall(r"^(?:--- )?(\w+)", trace, re.MULTILINE) if it not in waits)
    assert statistics.mode(map(str.strip, names.split("recvfrom"))) == after_reading
    assert statistics.median(map(int, re.findall(r"^sendto.* = (\d+)$", trace, re.MULTILINE))) <= 56


@pytest.mark.parametrize(("kind", "most"), [("task", 300), ("call", 260)])
def test_an_empty_step_adds_little_to_the_log(start_worker, own_cluster, kind, most):
    def log_bytes():
        """A log's file may be longer than what has been written to it."""
        return sum(len(it.read_bytes().rstrip(b"\0")) for it in Path(own_cluster.directory).glob("*/log/*.wal"))

    worker = start_worker(kind)
    before = log_bytes()
    worker.run_empty_steps()
    assert 0 < (log_bytes() - before) / STEPS <= most
