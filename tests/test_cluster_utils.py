"""`cluster_utils.Cluster`."""

import os
import subprocess
import sys

FORGETFUL = """
import gc, os, upwell
from upwell.cluster_utils import Cluster

Cluster(initialize_head=True, connect=True)
gc.collect()
assert any(name.startswith("upwell-cluster-") for name in os.listdir(os.environ["TMPDIR"]))
assert len(upwell.get(upwell.remote(lambda: bytes(1 << 20)).remote())) == 1 << 20
"""


def test_a_cluster_that_is_never_shut_down_lasts_as_long_as_its_process_and_leaves_nothing(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    done = subprocess.run(
        [sys.executable, "-c", FORGETFUL], env=environment, capture_output=True, text=True, timeout=90
    )
    assert (done.returncode, done.stderr, os.listdir(tmp_path)) == (0, "", [])
