"""Five real nodes on links that are too narrow for what they are asked. `benchmarks.narrow` has the full sizes."""

import pytest

from benchmarks.narrow import experiments
from benchmarks.narrow.rig import Link, Rig


@pytest.fixture
def rig(network, tmp_path):
    with Rig(network, 1, tmp_path) as rig:
        yield rig


def assert_unharmed(result):
    assert result["right"], result
    assert (result["false_deaths"], result["evictions"]) == (0, 0)


def test_the_main_job_goes_on_behind_narrow_links_with_long_queues(rig):
    rig.start(Link(mbit_s=50, queue_ms=1500))
    result = experiments.train(rig, simulators_each=3, declared=True, warm_up_s=5, seconds=8)
    assert_unharmed(result)
    assert result["updates"] > 0
    assert result["episodes"] > result["simulators"]


def test_a_driver_that_offers_twice_what_the_network_can_carry_is_held_back(rig):
    rig.start(Link(mbit_s=50, queue_ms=50))
    result = experiments.overload(rig, "network", "driver", seconds=12)
    assert_unharmed(result)
    assert result["held_back"] > 0
    assert 0 < result["accepted"] < result["offered"]
