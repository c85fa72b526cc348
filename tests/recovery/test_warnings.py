"""A program hears of what went wrong, once, whichever node dies."""

import pytest

import upwell
from support import Counter, here, until


@upwell.remote(num_cpus=0, checkpoint="pickle")
class Unsaveable:
    def __reduce__(self):
        raise TypeError("it holds a simulator")

    def ping(self):
        pass


@pytest.mark.parametrize("kill", ["kill_node_of", "kill_worker_of"])
def test_a_program_that_recovers_exactly_is_warned_of_nothing(testbed, kill):
    counter = Counter.remote()
    assert upwell.get([counter.add.remote() for _ in range(3)]) == [1, 2, 3]
    getattr(testbed, kill)("Counter")
    assert upwell.get(counter.add.remote()) == 4
    assert testbed.listed("Counter")[0]["restarts"] > 0
    assert testbed.warnings() == []


def test_a_warning_is_given_once_for_a_class_and_outlives_the_drivers_node(testbed, capfd):
    actors = [Unsaveable.options(scheduling_strategy="SPREAD").remote() for _ in range(4)]
    upwell.get([actor.ping.remote() for actor in actors])
    (warning,) = until(testbed.warnings)
    testbed.kill_node(here())
    upwell.get([actor.ping.remote() for actor in actors])
    assert testbed.warnings() == [warning]
    assert "it holds a simulator" in testbed.cluster.command("logs")
    upwell.shutdown()
    assert capfd.readouterr().err.count("it holds a simulator") == 1
