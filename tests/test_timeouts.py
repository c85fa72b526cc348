"""An operator can say how long a silence may last."""

import signal
import time

import psutil

import upwell
from support import CPUS

# Well beyond the default timeout, and well within the one that is set.
PAUSE_S = 4


def test_a_pause_that_is_within_the_failure_timeout_kills_nobody(own_cluster):
    own_cluster.up(4, CPUS // 2, "--failure-timeout-s", 60)
    upwell.init(own_cluster.address)
    before = own_cluster.status()["shards"]
    node = psutil.Process(own_cluster.nodes()[-1]["pid"])
    node.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    node.send_signal(signal.SIGCONT)
    assert upwell.get(upwell.put("saved")) == "saved"
    assert all(node["alive"] for node in own_cluster.nodes())
    assert own_cluster.status()["shards"] == before
