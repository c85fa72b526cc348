"""A call that blocks cannot tell that snapshots were taken meanwhile. `blocking.c` makes each kind."""

import ctypes
import json
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import upwell
from interception import matrix
from recovery.pauses import kill_paused, pause_once
from support import until

SOURCE = Path(__file__).with_name("blocking.c")
CALLS = re.findall(r"^CHECK\((\w+)", SOURCE.read_text(), re.MULTILINE)
IN_CHILD = """
import ctypes, json, sys
from concurrent.futures import ThreadPoolExecutor

def check(call):
    (function := ctypes.CDLL(sys.argv[1])[f"check_{call}"]).restype = ctypes.c_char_p
    return call, (fault := function()) and fault.decode()

print(json.dumps(dict(ThreadPoolExecutor(len(sys.argv)).map(check, sys.argv[2:]))))
"""


@pytest.fixture
def checks(tmp_path):
    path = tmp_path / "blocking.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-w", f'-DFOLDER="{tmp_path}"', SOURCE, "-o", path], check=True)
    return str(path)


@upwell.remote(max_concurrency=2)
class Blocked:
    def begin(self, checks, calls):
        def check(call):
            (function := ctypes.CDLL(checks)[f"check_{call}"]).restype = ctypes.c_char_p
            self.faults[call] = function()

        self.faults = {}
        for call in calls:
            threading.Thread(target=check, args=[call]).start()

    def tell(self):
        return dict(self.faults)


@upwell.remote(max_concurrency=2)
class BlockedInChild:
    def begin(self, checks, calls):
        self.faults = {}
        self.child = subprocess.Popen([sys.executable, "-c", IN_CHILD, checks, *calls], stdout=subprocess.PIPE)

    def tell(self):
        ctypes.CDLL(None).getentropy(ctypes.create_string_buffer(4), 4)
        if not self.faults and self.child.poll() is not None:
            self.faults = json.load(self.child.stdout)
        return self.faults


def assert_undisturbed(checks, calls, actor=Blocked):
    upwell.get((blocked := actor.remote()).begin.remote(checks, calls))
    until(lambda: len(upwell.get(blocked.tell.remote())) == len(calls))
    assert upwell.get(blocked.tell.remote()) == dict.fromkeys(calls)


@pytest.mark.parametrize("actor", [Blocked, BlockedInChild], ids=["threads", "child"])
def test_each_call_ends_as_it_would_have_with_no_snapshots(testbed, checks, actor):
    assert_undisturbed(checks, [call for call in CALLS if call != "io_getevents"], actor)


def test_so_does_a_wait_for_the_kernels_ring_which_makes_every_snapshot_fail(testbed, checks):
    assert_undisturbed(checks, ["io_getevents"])
    assert [text for text in testbed.warnings() if "its mapping of /[aio]" not in text] == []


@upwell.remote
def snapshot_beside(source, folder, delay_s):
    child = subprocess.Popen([sys.executable, "-c", source], stdout=subprocess.PIPE, bufsize=0)
    first = child.stdout.read(1)
    time.sleep(delay_s)
    upwell.get(upwell.remote(len).remote(matrix.from_entropy()))
    pause_once(folder)
    return first + child.communicate()[0]


def test_a_childs_timeout_does_not_begin_again(testbed, folder, matrix_by_value):
    (folder / "killed").touch()
    source = """if True:
        import ctypes, os, time
        libc, began = ctypes.CDLL(None), time.monotonic()
        os.write(1, b" ")
        print(libc.epoll_wait(libc.epoll_create1(0), bytes(99), 1, 7000), time.monotonic() - began)
    """
    result, took_s = upwell.get(snapshot_beside.remote(source, folder, 4)).split()
    assert int(result) == 0 and 7 <= float(took_s) < 11


def test_a_restored_child_goes_on_with_its_write(testbed, folder, matrix_by_value):
    received = snapshot_beside.remote("import os; print(os.write(1, bytes(range(251)) * 4000))", folder, 0)
    kill_paused(folder)
    assert upwell.get(received) == bytes(range(251)) * 4000 + b"1004000\n"
