"""An actor that has a core hands each result straight to its caller. Nothing shows that until their node has it too."""

import contextlib
import ctypes
import os
import re
import secrets
import shutil
import statistics
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest
import xxhash

import upwell
from support import here, is_running, on_node, until
from upwell.exceptions import RayActorError

pytestmark = pytest.mark.alone
"""An actor that waits much for its core gives it up."""

STEP_S = 0.008
GRACE_S = 0.3
"""Ample for what must not happen, were it going to."""
PR_SET_NAME = 15
FORGED = "forged-value"
"""As long as a true one."""
MAILBOXES_BYTES = 1024 * 4096 + 1025 * 8 + 32
"""With what follows them in a node's shared memory."""


def name_process(name):
    """Nothing records that, or holds it back."""
    ctypes.CDLL(None).prctl(PR_SET_NAME, name.encode())


def name_of(pid):
    return Path(f"/proc/{pid}/comm").read_text().strip()


@upwell.remote(num_cpus=1, max_restarts=-1, max_task_retries=-1)
class Drawer:
    def __init__(self):
        self._drawn = []

    def step(self, flag=None, is_named=True):
        end = time.thread_time() + STEP_S
        while time.thread_time() < end:
            pass
        self._drawn.append("!" * bool(flag and os.path.exists(flag)) + secrets.token_hex(6))
        if is_named:
            name_process(self._drawn[-1])
        return self._drawn[-1]

    def note(self, value):
        self._drawn.append(value)

    def drawn(self):
        return self._drawn


@upwell.remote(num_cpus=0)
def roll(drawer, flag, folder, stop):
    """Shows what is drawn while the flag exists. To show every value would keep the actor idle."""
    values, shown = [], []
    while not upwell.wait([stop[0]], timeout=0)[0]:
        try:
            values.append(upwell.get(drawer.step.remote(flag)))
        except RayActorError:
            break
        name_process(values[-1])
        if values[-1].startswith("!"):
            shown.append(values[-1])
            os.mkdir(folder / values[-1])
    return values, shown


@upwell.remote(num_cpus=0)
def once_exists(path):
    while not path.exists():
        time.sleep(0.05)


@pytest.fixture
def cluster(own_cluster):
    """On two cores, which one busy actor makes crowded."""
    usual = os.sched_getaffinity(0)
    if len(usual) < 2:
        pytest.skip("It needs two cores")
    os.sched_setaffinity(0, sorted(usual)[:2])
    try:
        own_cluster.up(3, 2)
    finally:
        os.sched_setaffinity(0, usual)
    upwell.init(own_cluster.address)
    return own_cluster


def pid_of(node, title):
    def find():
        return next((it.pid for it in node.children(recursive=True) if title in " ".join(it.cmdline())), None)

    return until(find)


def freeze_ahead_of_a_hint(node, flag):
    """Returns a value that the caller has had since its node was frozen."""
    caller = pid_of(node, "roll")

    def attempt():
        node.suspend()
        while node.status() != psutil.STATUS_STOPPED:
            pass
        before = name_of(caller)
        flag.touch()
        time.sleep(3 * STEP_S)
        if name_of(caller).startswith("!") and name_of(caller) != before:
            return name_of(caller)
        flag.unlink()
        node.resume()
        time.sleep(2 * GRACE_S)  # It has lost its core meanwhile.
        return None

    return until(attempt)


@pytest.mark.parametrize("fault", ["none", "node", "actor", "caller", "kill"])
def test_a_result_that_has_passed_the_node_shows_nowhere_until_it_is_saved(cluster, tmp_path, fault):
    (folder := tmp_path / "shown").mkdir()
    home = cluster.other_node()
    there = on_node(home["id"], soft=True)
    drawer, stop = Drawer.options(**there).remote(), once_exists.remote(tmp_path / "stop")
    node = psutil.Process(home["pid"])
    rolling = roll.options(**there).remote(drawer, str(tmp_path / "flag"), folder, [stop])
    hinted = freeze_ahead_of_a_hint(node, tmp_path / "flag")
    time.sleep(GRACE_S)
    assert not (folder / hinted).exists()

    if fault == "node":
        node.kill()
    else:
        if fault == "kill":
            threading.Thread(target=upwell.kill, args=[drawer]).start()
        elif fault != "none":
            os.kill(pid_of(node, "Drawer" if fault == "actor" else "roll"), 9)
        node.resume()
    if fault != "kill":
        count = len(os.listdir(folder))
        until(lambda: len(os.listdir(folder)) > count + 3)
    (tmp_path / "stop").touch()
    values, shown = upwell.get(rolling)
    assert sorted(os.listdir(folder)) == sorted(shown)
    assert fault == "kill" or (hinted in values) == (fault != "node")
    assert fault == "kill" or upwell.get(drawer.drawn.remote()) == values


def forge_a_hint(caller, actor):
    """Stops the caller in the middle of a step, and changes what the actor leaves for it, if anything."""
    caller.suspend()
    time.sleep(3 * STEP_S)
    links = Path(f"/proc/{actor}/fd").iterdir()
    with open(next(it for it in links if "upwell-store" in os.readlink(it)), "r+b", buffering=0) as memory:
        start = memory.seek(-MAILBOXES_BYTES, os.SEEK_END)
        mailboxes, value = memory.read(), name_of(actor).encode()
        place = mailboxes.find(value) // 4096 * 4096
        if place >= 0 and name_of(caller.pid) != value.decode():
            call, _, size_bytes = struct.unpack_from("3Q", mailboxes, place)
            message = mailboxes[place + 24 : place + 24 + size_bytes].replace(value, FORGED.encode())
            memory.seek(start + place + 8)
            memory.write(struct.pack("2Q", xxhash.xxh3_64_intdigest(message) ^ call, size_bytes) + message)
    caller.resume()


def by_append(value, path, _):
    with open(path, "a") as file:
        file.write(value)


CHANNELS = {
    "print": lambda value, *_: print(value, file=sys.stderr, flush=True),
    "native_stderr": lambda value, *_: ctypes.CDLL(None).write(2, f"{value}\n".encode(), len(value) + 1),
    "append": by_append,
    "call": lambda value, _, drawer: drawer.note.remote(value),
}


@pytest.mark.parametrize("channel", CHANNELS)
def test_a_wrong_hint_costs_its_taker_a_replay_and_shows_nowhere(cluster, tmp_path, stderr, channel):
    @upwell.remote(num_cpus=0, max_retries=1, **on_node(here()))
    def show_if_forged(drawer, show, stop):
        values = []
        while not upwell.wait([stop[0]], timeout=0)[0]:
            values.append(upwell.get(drawer.step.remote()))
            name_process(values[-1])
            if values[-1] == FORGED:
                show(values[-1], tmp_path / "log", drawer)
        return values

    def forge_until_ended():
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            forge_a_hint(caller, actor)
        time.sleep(2 * GRACE_S)
        return not is_running(caller.pid)

    (tmp_path / "log").touch()
    drawer, stop = Drawer.options(**on_node(here())).remote(), once_exists.remote(tmp_path / "stop")
    rolling = show_if_forged.remote(drawer, CHANNELS[channel], [stop])
    node = psutil.Process(cluster.node(here())["pid"])
    caller, actor = psutil.Process(pid_of(node, "show_if_forged")), pid_of(node, "Drawer")
    until(forge_until_ended)
    (tmp_path / "stop").touch()
    assert upwell.get(rolling) == upwell.get(drawer.drawn.remote())
    logs = [Path(it["log"]).read_text() for it in cluster.nodes()]
    assert not any(FORGED in it for it in (stderr(), (tmp_path / "log").read_text(), *logs))


@pytest.mark.skipif(not shutil.which("strace"), reason="It needs strace")
@pytest.mark.parametrize(("num_cpus", "messages"), [(0, 1), (1, 2)])
def test_a_step_costs_its_caller_one_message_and_another_to_lend_its_cpu(cluster, tmp_path, num_cpus, messages):
    @upwell.remote(num_cpus=num_cpus, **on_node(here()))
    def keep_stepping(drawer):
        while True:
            upwell.get(drawer.step.remote(is_named=False))

    stepping = keep_stepping.remote(Drawer.options(**on_node(here())).remote())
    caller, path = pid_of(psutil.Process(cluster.node(here())["pid"]), "keep_stepping"), tmp_path / "trace"
    with subprocess.Popen(["strace", "-o", path, "-e", "trace=futex,ppoll,sendto", "-p", str(caller)]) as tracer:
        until(lambda: path.exists() and path.read_text().count("FUTEX_WAIT,") > 100)
        tracer.terminate()
    upwell.cancel(stepping, force=True)
    steps = [re.findall(r"^(sendto|ppoll)", it, re.MULTILINE) for it in path.read_text().split("FUTEX_WAIT,")]
    assert statistics.mode(map(tuple, steps)) == ("sendto",) * messages
