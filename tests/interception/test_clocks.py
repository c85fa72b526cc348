"""What native code reads from clocks is recorded, so it is replayed, and costs no image."""

import ctypes
import subprocess
import time

import pytest

import upwell
from upwell._native import Nondeterminism

NO_IMAGES = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}}


@upwell.remote(runtime_env=NO_IMAGES)
class Timer:
    """It can have neither an image nor a pickle, so it is always replayed."""

    def __init__(self, library):
        self.native, self.results = ctypes.PyDLL(library), []

    def call(self, name, *arguments):
        (function := getattr(self.native, name)).restype = ctypes.c_long
        before = Nondeterminism.count()
        self.results.append(function(*map(ctypes.c_long, arguments)))
        assert Nondeterminism.count() == before, Nondeterminism.cause()
        return self.results[-1]

    def all(self):
        return self.results


def is_replayed_exactly(testbed, timer, results):
    testbed.kill_node_of("Timer")
    is_exact = upwell.get(timer.all.remote(), timeout=40) == results
    testbed.warnings()  # It has been told that it can have no checkpoint.
    return is_exact


def test_every_clock_is_replayed_however_it_is_read(testbed, library):
    timer = Timer.remote(library)
    results = upwell.get([timer.call.remote("mix_all_clocks") for _ in range(50)])
    assert len(set(results)) == len(results) and is_replayed_exactly(testbed, timer, results)


def test_a_reading_is_true_until_there_is_a_replay_and_again_after_it(testbed, library):
    def is_true(clock):
        before_ns = time.clock_gettime_ns(clock)
        results.append(upwell.get(timer.call.remote("read_clock", clock)))
        return before_ns <= results[-1] <= time.clock_gettime_ns(clock)

    timer, results = Timer.remote(library), []
    assert is_true(time.CLOCK_REALTIME) and is_true(time.CLOCK_MONOTONIC)
    assert is_replayed_exactly(testbed, timer, results)
    assert is_true(time.CLOCK_REALTIME) and is_true(time.CLOCK_MONOTONIC)


def test_a_loop_that_spins_on_a_clock_makes_as_many_rounds_in_its_replay(testbed, library):
    timer = Timer.remote(library)
    results = [upwell.get(timer.call.remote("count_for", 500_000_000))]
    assert results[0] > 100_000 and is_replayed_exactly(testbed, timer, results)


@pytest.mark.parametrize("clock", [time.CLOCK_REALTIME, time.CLOCK_MONOTONIC])
def test_a_wait_lasts_as_long_in_a_replay_though_its_deadline_has_passed(testbed, library, clock):
    timer = Timer.remote(library)
    assert upwell.get(timer.call.remote("waits_until_deadline", clock, 200_000_000)) == 1
    assert is_replayed_exactly(testbed, timer, [1])


def test_a_replay_on_a_machine_that_booted_later_neither_goes_back_nor_waits_for_days(idle_testbed, library):
    cluster, older = idle_testbed.cluster, ["unshare", "--time", "--monotonic=1000000"]
    subprocess.run([*older, *cluster.command_line("up", "--nodes", 3, "--cpus", 1)], check=True, capture_output=True)
    upwell.init(address := cluster.status()["address"], namespace="clocks")
    timer = Timer.options(name="timer", lifetime="detached").remote(library)
    calls = [("waits_until_deadline", time.CLOCK_MONOTONIC, 100_000_000), ("read_clock", time.CLOCK_MONOTONIC)]
    before = [upwell.get(timer.call.remote(*call)) for call in calls]
    upwell.shutdown()
    cluster.down()
    idle_testbed.restart_nodes()
    upwell.init(address, namespace="clocks")
    after = [upwell.get(upwell.get_actor("timer").call.remote(*call), timeout=40) for call in calls]
    assert before[0] == after[0] == 1 and time.monotonic_ns() < before[1] < after[1] < before[1] + 60e9
    idle_testbed.warnings()
