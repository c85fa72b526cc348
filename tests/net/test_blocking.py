"""A call that blocks cannot tell that snapshots were taken meanwhile. `blocking.c` makes each kind."""

import ctypes
import re
import subprocess
import threading
from pathlib import Path

import pytest

import upwell
from support import until

SOURCE = Path(__file__).with_name("blocking.c")
CALLS = re.findall(r"^CHECK\((\w+)", SOURCE.read_text(), re.MULTILINE)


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


def assert_undisturbed(checks, calls):
    upwell.get((blocked := Blocked.remote()).begin.remote(checks, calls))
    until(lambda: len(upwell.get(blocked.tell.remote())) == len(calls))
    assert upwell.get(blocked.tell.remote()) == dict.fromkeys(calls)


def test_each_call_ends_as_it_would_have_with_no_snapshots(testbed, checks):
    assert_undisturbed(checks, [call for call in CALLS if call != "io_getevents"])


def test_so_does_a_wait_for_the_kernels_ring_which_makes_every_snapshot_fail(testbed, checks):
    assert_undisturbed(checks, ["io_getevents"])
    assert [text for text in testbed.warnings() if "its mapping of /[aio]" not in text] == []
