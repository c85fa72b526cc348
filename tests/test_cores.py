"""An actor that one caller keeps busy has a core of its own, and that caller is woken there. Neither can tell."""

import ctypes
import os
import subprocess
import sys
import threading
import time

import pytest

import upwell
from support import until

pytestmark = pytest.mark.alone
"""An actor that waits much for its core gives it up."""

STEP_S = 0.003


def cores_of(pid):
    """From outside."""
    return os.sched_getaffinity(pid)


def own_cores():
    return os.sched_getaffinity(0)


def in_native_code():
    mask = ctypes.create_string_buffer(128)
    assert ctypes.CDLL(None).sched_getaffinity(0, len(mask), mask) == 0
    return {core for core in range(8 * len(mask)) if mask.raw[core // 8] >> core % 8 & 1}


def in_a_new_thread():
    found = []
    thread = threading.Thread(target=lambda: found.append(own_cores()))
    thread.start()
    thread.join()
    return found[0]


def in_a_child():
    line = [sys.executable, "-S", "-c", "import os; print(*os.sched_getaffinity(0))"]
    return set(map(int, subprocess.check_output(line).split()))


def is_pinned():
    """By the one way that the engine does not hide."""
    with open("/proc/self/status") as status:
        return next(it for it in status if it.startswith("Cpus_allowed_list")).split()[1].isdecimal()


@upwell.remote(num_cpus=1)
class Simulator:
    def step(self):
        end = time.thread_time() + STEP_S
        while time.thread_time() < end:
            pass

    def run(self, function):
        return function()

    def look_once_pinned(self, look):
        self.step()
        return look() if is_pinned() else None


@upwell.remote(num_cpus=0)
class Caller:
    def pid(self):
        return os.getpid()

    def step_until(self, simulator, path, then=None):
        while not os.path.exists(path):
            upwell.get(simulator.step.remote())
        return then and then()

    def look_once_pinned(self, simulator, look):
        while not is_pinned():
            upwell.get(simulator.step.remote())
        return look()

    def have_it_look(self, simulator, look):
        while (found := upwell.get(simulator.look_once_pinned.remote(look))) is None:
            pass
        return found


@pytest.fixture
def cores(own_cluster):
    """A node on two cores, which one busy actor makes crowded."""
    usual = own_cores()
    if len(usual) < 2:
        pytest.skip("It needs two cores")
    os.sched_setaffinity(0, chosen := set(sorted(usual)[:2]))
    try:
        own_cluster.up(1, 2)
    finally:
        os.sched_setaffinity(0, usual)
    upwell.init(own_cluster.address)
    return chosen


def test_an_actor_and_its_caller_share_a_core_for_as_long_as_it_is_stepped(cores, tmp_path):
    simulator, caller = Simulator.remote(), Caller.remote()
    pids = upwell.get([simulator.run.remote(os.getpid), caller.pid.remote()])
    stepping = caller.step_until.remote(simulator, tmp_path / "stop")
    until(lambda: len(cores_of(pids[0]) | cores_of(pids[1])) == 1)
    (tmp_path / "stop").touch()
    upwell.get(stepping)
    until(lambda: cores_of(pids[0]) == cores_of(pids[1]) == cores)


def test_a_caller_that_turns_to_other_work_has_all_its_cores_again(cores):
    def compute():
        while is_pinned():
            pass
        return "free"

    assert upwell.get(Caller.remote().look_once_pinned.remote(Simulator.remote(), compute), timeout=60) == "free"


@pytest.mark.parametrize("look", [own_cores, in_native_code, in_a_new_thread, in_a_child])
@pytest.mark.parametrize("method", ["have_it_look", "look_once_pinned"])
def test_a_program_is_never_shown_its_pin(cores, method, look):
    assert upwell.get(getattr(Caller.remote(), method).remote(Simulator.remote(), look), timeout=60) == cores


def test_cores_that_a_program_has_chosen_stay_so(cores, tmp_path):
    simulator, caller = Simulator.remote(), Caller.remote()
    pids = upwell.get([simulator.run.remote(os.getpid), caller.pid.remote()])
    stepping = caller.step_until.remote(simulator, tmp_path / "stop")
    until(lambda: len(cores_of(pids[0]) | cores_of(pids[1])) == 1)
    other = cores - {min(cores_of(pids[0]))}
    upwell.get(simulator.run.remote(lambda: os.sched_setaffinity(0, other)))
    (tmp_path / "stop").touch()
    upwell.get(stepping)
    until(lambda: cores_of(pids[1]) == cores)
    assert cores_of(pids[0]) == upwell.get(simulator.run.remote(own_cores)) == other
