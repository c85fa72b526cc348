"""Programs that run ahead of the log. Freezing the other two nodes keeps the driver's own from saving anything."""

import contextlib
import os
import random
import signal
import subprocess
import textwrap
import threading
import time

import numpy as np
import pytest

import upwell
from support import PATIENCE_S, UPWELL, Counter, attempt, crash, echo, here, on_node, run_upwell, script, until
from upwell import get, remote
from upwell.exceptions import GetTimeoutError

# Ample for what must not happen, were it going to.
GRACE_S = 0.5
REPORTS = 20


def runs_ahead():
    return upwell.get_runtime_context().runs_ahead


@pytest.fixture
def cluster(own_cluster):
    own_cluster.up(3, 2)
    upwell.init(own_cluster.address, run_ahead=True, namespace="ahead")
    return own_cluster


@contextlib.contextmanager
def nothing_saved(cluster):
    """Gives the driver's own node."""
    nodes = {node["id"]: node for node in cluster.nodes()}
    own = nodes.pop(here())
    for node in nodes.values():
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield own
    finally:
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGCONT)


@remote(num_cpus=0)
class Scribe:
    def note(self, path, text):
        with upwell.unrecorded():
            path.write_text(text)

    def ask(self, path, refs):
        self.note(path.with_suffix(".asking"), "")
        self.note(path, str(get(refs[0])))


@remote(num_cpus=0)
def count_to(limit, counter, path):
    """Each round reads a put, a child's result and an actor's reply."""
    counts = [
        get(counter.add.remote(get(echo.options(**on_node(here(), True)).remote(upwell.put(1))))) for _ in range(limit)
    ]
    with upwell.unrecorded():
        path.write_text(str(counts))
    return counts


def test_jobs_go_on_unsaved_but_the_driver_is_shown_nothing_until_it_is_saved(cluster, tmp_path):
    at_home = on_node(here(), soft=True)
    counter, rounds = Counter.options(**at_home).remote(), count_to.options(**at_home)
    with nothing_saved(cluster):
        counts = rounds.remote(3, counter, tmp_path / "counts")
        until(lambda: (tmp_path / "counts").exists() and (tmp_path / "counts").read_text() == "[1, 2, 3]")
        with pytest.raises(GetTimeoutError):
            get(counts, timeout=GRACE_S)
    assert get(counts) == [1, 2, 3]


def test_a_driver_that_outlives_its_node_sends_its_provisional_calls_again(cluster, tmp_path):
    counter = Counter.options(**on_node(here(), soft=True)).remote()
    scribe = Scribe.options(**on_node(here(), soft=True)).remote()
    with nothing_saved(cluster) as own:
        counts = [counter.add.remote() for _ in range(5)]
        scribe.ask.remote(tmp_path / "count", counts[-1:])
        until((tmp_path / "count").exists)
        os.kill(own["pid"], signal.SIGKILL)
    assert get([*counts, counter.add.remote()]) == [1, 2, 3, 4, 5, 6]


def test_a_large_value_is_whole_after_it_was_sent_again_and_after_it_was_read_from_disk(cluster):
    parts = [np.random.default_rng(size).bytes(size) for size in (3, 17_000_001, 40_000_003, 15_999_999)]
    with nothing_saved(cluster) as own:
        ref = upwell.put([np.frombuffer(part, "u1") for part in parts])
        os.kill(own["pid"], signal.SIGKILL)
    assert [array.tobytes() for array in get(ref)] == parts
    name = ref.hex()
    upwell.shutdown()
    cluster.down()
    cluster.up(3, 2)
    upwell.init(cluster.address)
    assert [array.tobytes() for array in get(upwell.ObjectRef.from_hex(name))] == parts


@remote(num_cpus=0)
class Sensor:
    """No two of its replies are alike, and its thread may call others in the middle of any."""

    def __init__(self):
        self.readings, self.reports = [], []

    def read(self, crash_once_at=None, report_to=None):
        if crash_once_at and attempt(crash_once_at) == 1:
            crash()
        if report_to:
            threading.Thread(target=self._report, args=report_to, daemon=True).start()
        self.readings.append((time.time(), random.random(), os.urandom(4)))
        return self.readings[-1]

    def _report(self, counter):
        for _ in range(REPORTS):
            self.reports.append(get(counter.add.remote()))

    def all(self):
        return self.readings, self.reports


@pytest.mark.parametrize("victim", ["actor", "task", "node"])
def test_an_ordinary_actor_that_is_stepped_comes_back_with_the_replies_that_were_kept(cluster, tmp_path, victim):
    @upwell.unrecorded()
    def strike(pid):
        if attempt(tmp_path / "struck") == 1:
            os.kill(pid if victim == "node" else os.getpid(), signal.SIGKILL)

    @remote
    def rollout(sensor, counter, pid):
        told = []
        for step in range(200):
            crash_once_at = tmp_path / "struck" if (step, victim) == (100, "actor") else None
            told.append(get(sensor.read.remote(crash_once_at, [counter] if step == 90 else None)))
            if step == 100 and victim != "actor":
                strike(pid)
        return told

    node = cluster.other_node()
    there = on_node(node["id"], soft=True)
    sensor, counter = Sensor.options(**there).remote(), Counter.options(**on_node(here())).remote()
    told = get(rollout.options(**there).remote(sensor, counter, node["pid"]))
    until(lambda: len(get(sensor.all.remote())[1]) == REPORTS)
    assert get(sensor.all.remote()) == (told, list(range(1, REPORTS + 1)))


@pytest.mark.parametrize("other_runs_ahead", [False, True])
def test_another_program_s_actor_is_not_called_until_the_call_is_saved(own_cluster, tmp_path, other_runs_ahead):
    own_cluster.up(3, 2)
    with upwell.init(own_cluster.address, run_ahead=other_runs_ahead, namespace="shared"):
        home = here()
        get(
            Scribe.options(name="theirs", lifetime="detached", **on_node(home))
            .remote()
            .note.remote(tmp_path / "up", "")
        )
    upwell.init(own_cluster.address, run_ahead=True, namespace="shared")
    assert here() == home
    theirs, ours = upwell.get_actor("theirs"), Scribe.options(**on_node(home)).remote()
    with nothing_saved(own_cluster):
        noted = theirs.note.remote(tmp_path / "theirs", "")
        ours.note.remote(tmp_path / "ours", "")
        until((tmp_path / "ours").exists)
        assert not upwell.wait([noted], timeout=GRACE_S)[0] and not (tmp_path / "theirs").exists()
    get(noted)
    assert (tmp_path / "theirs").exists()


def test_a_driver_that_ends_waits_for_its_provisional_calls(cluster, tmp_path):
    source = """
        import pathlib, sys, time, upwell
        folder = pathlib.Path(sys.argv[2])
        upwell.init(sys.argv[1], run_ahead=True, namespace="ahead")
        counter = upwell.get_actor("counter")
        (folder / "ready").touch()
        while not (folder / "go").exists():
            time.sleep(0.01)
        counter.add.remote(7)
        (folder / "sent").touch()
    """
    counter = Counter.options(name="counter").remote()
    with subprocess.Popen(script(source, cluster.address, tmp_path)) as driver:
        until((tmp_path / "ready").exists)
        with nothing_saved(cluster) as own:
            (tmp_path / "go").touch()
            until((tmp_path / "sent").exists)
            with pytest.raises(subprocess.TimeoutExpired):
                driver.wait(3)  # Any other driver gives its last releases two seconds.
            os.kill(own["pid"], signal.SIGKILL)
        assert driver.wait(PATIENCE_S) == 0
    assert get(counter.add.remote()) == 8


SHOWINGS = {
    "write": "(folder / 'shown').touch()",
    "print": "print('shown', flush=True)",
    "command": "subprocess.run(['touch', folder / 'shown'])",
    "native": "ctypes.CDLL(None).mkdir(bytes(folder / 'shown'), 0o700)",
    "fork": "multiprocessing.get_context('fork').Process(target=(folder / 'shown').touch).start()",
    "early thread": "jobs.submit((folder / 'shown').touch).result()",
}


@pytest.mark.parametrize("showing", SHOWINGS)
def test_a_script_of_upwell_run_shows_nothing_until_its_calls_are_saved(cluster, tmp_path, showing):
    (tmp_path / "driver.py").write_text(
        textwrap.dedent(f"""
        import concurrent.futures, ctypes, multiprocessing, pathlib, subprocess, sys, time, numpy
        (jobs := concurrent.futures.ThreadPoolExecutor(1)).submit(int).result()
        import ray
        folder = pathlib.Path(sys.argv[1])
        ray.init(namespace="ahead")
        assert ray.get_runtime_context().runs_ahead
        counter = ray.get_actor("counter")
        (folder / "ready").touch()
        while not (folder / "go").exists():
            time.sleep(0.01)
        for _ in range(5):
            counter.add.remote()
        {SHOWINGS[showing]}
        time.sleep(600)
        """)
    )

    def is_shown():
        return (tmp_path / "shown").exists() or (tmp_path / "output").read_text()

    counter = Counter.options(name="counter", **on_node(here(), soft=True)).remote()
    command = [*UPWELL, "run", "--run-ahead", "--address", cluster.address, tmp_path / "driver.py", tmp_path]
    with open(tmp_path / "output", "w") as output, subprocess.Popen(command, stdout=output) as driver:
        try:
            until((tmp_path / "ready").exists)
            with nothing_saved(cluster) as own:
                (tmp_path / "go").touch()
                time.sleep(2 * GRACE_S)
                assert not is_shown()
                os.kill(own["pid"], signal.SIGKILL)
            until(is_shown)
        finally:
            driver.kill()
    assert get(counter.add.remote()) == 6


@pytest.mark.parametrize(
    ("setting", "argument", "expected"),
    [(None, None, False), (None, True, True), ("1", None, True), ("1", False, False), ("0", None, False)],
)
@pytest.mark.usefixtures("disconnected")
def test_the_choice_is_inherited_by_tasks_and_actors(shared_cluster, monkeypatch, setting, argument, expected):
    if setting:
        monkeypatch.setenv("UPWELL_RUN_AHEAD", setting)
    upwell.init(shared_cluster.address, run_ahead=argument)
    task = remote(runs_ahead)
    of_child = remote(lambda: get(task.remote())).remote()
    of_actor_s_child = Counter.remote().__ray_call__.remote(lambda _: (runs_ahead(), get(task.remote())))
    assert [runs_ahead(), get(of_child), *get(of_actor_s_child)] == [expected] * 4


@pytest.mark.parametrize("command", [["run"], ["submit", "--wait"]])
@pytest.mark.parametrize("flags", [[], ["--run-ahead"]])
def test_the_flag_needs_no_edit_to_the_script(shared_cluster, tmp_path, command, flags):
    source = """
        import ray
        ray.init()
        is_ahead = lambda: ray.get_runtime_context().runs_ahead
        print(is_ahead(), ray.get(ray.remote(is_ahead).remote()))
    """
    (tmp_path / "job.py").write_text(textwrap.dedent(source))
    done = run_upwell(*command, *flags, "--address", shared_cluster.address, tmp_path / "job.py")
    assert (done.returncode, done.stdout) == (0, f"{bool(flags)} {bool(flags)}\n"), done.stderr


def test_a_setting_that_is_neither_on_nor_off_is_refused(monkeypatch):
    monkeypatch.setenv("UPWELL_RUN_AHEAD", "false")
    with pytest.raises(ValueError, match="0 or 1"):
        upwell.init()
