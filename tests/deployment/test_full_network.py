"""Five real nodes on links that are too narrow for what they are asked. `benchmarks.envelope` has the full sizes."""

import contextlib

import pytest

from benchmarks.envelope.narrow import Link, NarrowCluster
from benchmarks.envelope.rig import Rig


@pytest.fixture
def rig(network, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield Rig(tmp_path, cleanup, network)


def assert_unharmed(result):
    assert result["right"], result
    assert (result["false_deaths"], result["evictions"]) == (0, 0)


def test_the_main_job_goes_on_behind_narrow_links_with_long_queues(rig):
    cluster = NarrowCluster(rig, Link(mbit_s=50, queue_ms=1500))
    result = cluster.train(simulators_each=3, declared=True, warm_up_s=5, seconds=8)
    assert_unharmed(result)
    assert result["updates"] > 0
    assert result["episodes"] > result["simulators"]


def test_a_driver_that_offers_twice_what_the_network_can_carry_is_held_back(rig):
    cluster = NarrowCluster(rig, Link(mbit_s=50, queue_ms=50))
    result = cluster.overload("network", "driver", seconds=12)
    assert_unharmed(result)
    assert result["held_back"] > 0
    assert 0 < result["accepted"] < result["offered"]
