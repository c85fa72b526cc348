"""What a submitted script has printed stands, though it dies while a savepoint is being written."""

import collections
import subprocess

import pytest

from recovery.test_escapes import kill_script
from support import until

SCRIPT = """
import ctypes, os, secrets, sys, time
import upwell

upwell.init()
ballast = bytearray(os.urandom(1 << 20) * 100)
if sys.argv[1] == "native":
    ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)
print("begun", flush=True)
time.sleep(1.5)
upwell.get(upwell.remote(lambda: 0).remote())
for step in range(40):
    time.sleep(0.15)
    print("drew", step, secrets.token_hex(4), flush=True)
"""


@pytest.mark.program(seconds=20)
@pytest.mark.parametrize("interval_s", [0.2, 0.4])
@pytest.mark.parametrize("start", ["native", "plain"])
def test_a_draw_that_a_script_has_printed_is_not_drawn_again(own_cluster, tmp_path, monkeypatch, start, interval_s):
    """A native draw ahead of a print makes its later outputs wait for output snapshots."""
    monkeypatch.setenv("UPWELL_SNAPSHOT_INTERVAL_S", str(interval_s))
    own_cluster.up(3, 1)
    (script := tmp_path / "script.py").write_text(SCRIPT)
    shown, kills = collections.defaultdict(set), [6, 14, 22, 30]
    command = own_cluster.command_line("submit", "--wait", script, start)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        for _, step, draw in (line.split() for line in follower.stdout if line.startswith("drew")):
            shown[int(step)].add(draw)
            if kills and int(step) >= kills[0]:
                del kills[0]
                until(lambda: kill_script(own_cluster))
    assert not {step: draws for step, draws in shown.items() if len(draws) > 1}
    assert (follower.returncode, len(shown), kills) == (0, 40, [])
