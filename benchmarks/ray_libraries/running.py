"""Runs one of `programs`, and says what must be true of its result on either engine."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

INSTALLED = Path(__file__).parents[2] / "build" / "ray"
"""Where the Makefile puts each release of Ray, and what they all need."""

_PROGRAMS = Path(__file__).with_name("programs.py")
_PATIENCE_S = 600
# Ray listens on every interface, with no key. Whatever it leaves behind ends with its namespace.
_ISOLATED = ["unshare", "-npf", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up; "$@"; exit $?', "sh"]
_LAUNCHERS = {"upwell": [sys.executable, "-m", "upwell", "run"], "ray": [*_ISOLATED, sys.executable]}


def variables(version):
    path = os.pathsep.join([str(INSTALLED / version), str(INSTALLED / "common")])
    # With one thread, PyTorch adds in one order, and does not spin beside the workers.
    return os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "RAY_USAGE_STATS_ENABLED": "0"}


def run(engine, version, program, length, *, loses_node):
    with tempfile.TemporaryDirectory() as folder:
        out, log = Path(folder, "out.json"), Path(folder, "log")
        flags = ["--length", str(length), "--out", out, *(["--lose-node"] if loses_node else [])]
        with log.open("w") as output:
            command = [*_LAUNCHERS[engine], _PROGRAMS, program, *flags]
            subprocess.run(command, env=variables(version), stdout=output, stderr=output, timeout=_PATIENCE_S)
        if not out.exists():
            raise RuntimeError(f"{program} failed on {engine}:\n{log.read_text()[-20_000:]}")
        facts = json.loads(out.read_text())
    assert (facts["engine"], facts["version"], facts["lost_node"]) == (engine, version, loses_node), facts
    return facts


def check(program, length, facts):
    lost = facts["lost_node"]
    if program in ("asha", "pbt", "ppo_under_tune"):
        assert facts["errors"] == 0 and bool(facts["failures"]) == lost, facts
    if program == "asha":
        assert facts["best"] == [8, length] and facts["stopped_early"], facts
        assert facts["checkpoints"] > length and facts["wrong_checkpoints"] == 0, facts
        assert bool(facts["resumed_at"]) == lost, facts
    elif program == "pbt":
        assert facts["steps"] == [length] * 4 and facts["exploited"], facts
    elif program == "ppo":
        assert facts["returns"][-1] > 1.5 * facts["returns"][0], facts
        assert bool(facts["restarts"]) == lost and facts["stale_runners"] == 0, facts
    elif program == "ppo_under_tune":
        assert facts["iterations"] == [length] * 2 and bool(facts["restored"]) == lost, facts
    else:
        # Each step of two workers' averaged gradients halves the error, so one step too many or too few shows.
        assert facts["steps"] == length and abs(facts["slope"] - 3 * (1 - 0.5**length)) < 1e-5, facts
        assert bool(facts["resumed_at"]) == lost, facts
