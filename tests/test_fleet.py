"""The load for whole clusters, in its smallest form."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support import CLUSTER_NODES


@pytest.mark.alone
def test_every_node_makes_its_tasks_and_their_answers_are_right(shared_cluster):
    flags = ["--address", shared_cluster.address, "--per-node", 20, "--producers", 1, "--seconds", 1, "--skewed"]
    command = [sys.executable, "-m", "benchmarks.fleet", *map(str, [*flags, "--start-at", time.time() + 12])]
    report = json.loads(subprocess.check_output(command, cwd=Path(__file__).parent.parent))
    assert (report["right"], report["nodes"]) == (True, CLUSTER_NODES)
