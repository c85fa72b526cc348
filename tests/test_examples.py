"""The programs in examples/, in their short forms."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

EXAMPLES = Path(__file__).parent.parent / "examples"


def run_example(name, *arguments, **variables):
    command = [sys.executable, EXAMPLES / name, *map(str, arguments)]
    with tempfile.TemporaryDirectory() as folder:  # MuJoCo leaves a log where it runs.
        done = subprocess.run(command, capture_output=True, text=True, env=os.environ | variables, cwd=folder)
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("parameter_server.py", "after 400 updates"),
        ("tree_search.py 8", "92 ways"),
        ("grid_search.py", "'gamma': 0.001"),
    ],
)
def test_a_short_example_gets_its_answer_on_a_cluster(shared_cluster, command, expected):
    assert expected in run_example(*command.split(), UPWELL_ADDRESS=shared_cluster.address)


def test_the_cheetah_learns_the_same_with_a_node_killed(tmp_path):
    shown = run_example("learn_to_run.py", "--iterations", 10, "--horizon", 50, "--plot", tmp_path / "curve.png")
    assert "3 of 4 nodes left" in shown and "bit for bit" in shown and (tmp_path / "curve.png").exists()
