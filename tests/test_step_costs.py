"""Counts what an empty task and an empty call cost their worker and the log. A change that adds to that fails here.

A checkpoint may come between any two steps, so the typical step counts.
"""

import os
import re
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

import pytest

import upwell
from support import until

STEPS = 200
BEGINNING = re.compile(r'^sendto\(\d+, ".*\\21", \d+, .* = 1\d$', re.MULTILINE)
"""A task says that it begins unless it is known to be brief, and a tracer can make any task slow."""
ENGINE = os.path.dirname(upwell.__file__)


def empty():
    pass


def pid():
    return os.getpid()


def begin_counting():
    """Python's calls of the engine's own functions, native ones included."""

    def count(frame, event, callee):
        if event == "c_call" and callee.__qualname__ == "Session.next_order":
            count.steps.append(0)
        is_native = event == "c_call" and hasattr(upwell._native, callee.__qualname__.partition(".")[0])
        count.steps[-1] += is_native or (event == "call" and frame.f_code.co_filename.startswith(ENGINE))

    count.steps = [0]
    sys.setprofile(count)


def end_counting():
    count = sys.getprofile()
    sys.setprofile(None)
    return count.steps


@upwell.remote(num_cpus=0)
class Actor:
    def empty(self):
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


@pytest.mark.parametrize(("kind", "most"), [("task", 37), ("call", 38)])
def test_an_empty_step_makes_few_calls_in_python(start_worker, kind, most):
    worker = start_worker(kind)
    worker.run(begin_counting)
    worker.run_empty_steps()
    steps = worker.run(end_counting)
    assert len(steps) > STEPS
    assert 0 < statistics.median(steps) <= most


@pytest.mark.skipif(not shutil.which("strace"), reason="It needs strace")
@pytest.mark.parametrize(("kind", "after_reading"), [("task", "getcwd sendto"), ("call", "sendto")])
def test_an_empty_step_makes_few_system_calls_and_one_message(start_worker, tmp_path, kind, after_reading):
    worker = start_worker(kind)
    process = worker.run(pid)
    with subprocess.Popen(["strace", "-o", tmp_path / "trace", "-p", str(process)]) as tracer:
        until(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{process}/status").read_text())
        worker.run_empty_steps()
        tracer.terminate()
    trace = BEGINNING.sub("", (tmp_path / "trace").read_text())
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
