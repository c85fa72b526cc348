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


def test_each_call_ends_as_it_would_have_with_no_snapshots(testbed, checks):
    upwell.get((blocked := Blocked.remote()).begin.remote(checks, CALLS))
    until(lambda: len(upwell.get(blocked.tell.remote())) == len(CALLS))
    assert upwell.get(blocked.tell.remote()) == dict.fromkeys(CALLS)
