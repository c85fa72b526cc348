"""Random programs leave their files as plain Python would, through faults. They need root.

Each test runs one batch of `bugs/tools/random_files/generator.py`, which says how to cut a wrong program down.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

GENERATOR = Path(__file__).parent / "bugs/tools/random_files/generator.py"
BATCH = 24

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root may mount disks")


def check(first_seed, count, faults, disks, out):
    options = [f"--seeds={first_seed}..{first_seed + count - 1}", f"--faults={faults}", f"--disks={disks}"]
    options += [f"--batch={count}", "--without=torch,gym", f"--out={out}"]
    done = subprocess.run([sys.executable, GENERATOR, *options], stdout=subprocess.PIPE, text=True)
    assert done.stdout.endswith(f"\n{count} of {count} right\n"), done.stdout


@pytest.mark.timeout(300, func_only=True)
def test_a_few_outlast_a_machine_and_then_their_workers(tmp_path):
    check(0, 8, "node+worker", "local", tmp_path)


@pytest.mark.program(seconds=60)
@pytest.mark.timeout(300, func_only=True)
@pytest.mark.parametrize(
    ("first_seed", "faults", "disks"),
    [
        (100, "worker+worker", "local,common,shared"),
        (200, "node+worker", "local"),
        (300, "node+node", "local"),
        (400, "worker+node", "local,common,shared"),
        (500, "node+restart", "local"),
        (600, "wipe+node", "local"),
        (700, "drain+node", "local,shared"),
        (800, "node+blackout", "local"),
        (900, "node+node+node+node", "local"),
    ],
)
def test_many_outlast_their_faults(first_seed, faults, disks, tmp_path):
    check(first_seed, BATCH, faults, disks, tmp_path)
