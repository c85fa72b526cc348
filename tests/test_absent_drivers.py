"""A driver that is out of touch gives way to the next run of its script, and loses nothing if it comes back."""

import json
import os
import signal
import subprocess

import pytest

import upwell
from support import PATIENCE_S, Counter, script, until
from upwell.util import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

NODES = 3
FIRST_RUN = """
    import sys
    import upwell
    from upwell.util import placement_group
    from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

    @upwell.remote(num_cpus=0, max_restarts=0)
    class Tally:
        def __init__(self):
            self.count = 0

        def add(self):
            self.count += 1
            return self.count

    upwell.init(sys.argv[1], namespace="lab")
    group = placement_group([{"arm": 1}] * 3)
    seat = PlacementGroupSchedulingStrategy(group)
    tallies = [Tally.options(resources={"rig": 1}, name=f"tally {index}").remote() for index in range(3)]
    tallies.append(Tally.options(resources={"arm": 1}, scheduling_strategy=seat).remote())
    upwell.get([tally.add.remote() for tally in tallies])
    print(upwell.get_runtime_context().get_node_id(), flush=True)
    input()
    print(upwell.get([tally.add.remote() for tally in tallies]))
"""


def states_of_actors(cluster):
    return [row["state"] for row in json.loads(cluster.command("list", "actors", "--json"))]


def second_run():
    """Needs all that the first had."""
    seat = PlacementGroupSchedulingStrategy(placement_group([{"arm": 1}] * NODES))
    options = {"num_cpus": 0, "resources": {"rig": 1}}
    counters = [
        Counter.options(**options).remote(10),
        Counter.options(**options).remote(10),
        Counter.options(**options).remote(10),
        Counter.options(num_cpus=0, resources={"arm": 1}, scheduling_strategy=seat).remote(10),
    ]
    return upwell.get([counter.add.remote() for counter in counters], timeout=PATIENCE_S)


def test_a_driver_that_vanishes_with_its_node_gives_way_and_finds_its_actors_intact_if_it_returns(own_cluster):
    own_cluster.up(NODES, 1, "--resources", json.dumps({"rig": 1, "arm": 1}))
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(script(FIRST_RUN, own_cluster.address), text=True, **pipes) as first:
        try:
            node = own_cluster.node(first.stdout.readline().strip())
            first.send_signal(signal.SIGSTOP)
            os.kill(node["pid"], signal.SIGKILL)
            until(lambda: own_cluster.node(node["id"])["state"] == "down")
            own_cluster.command("up")
            until(lambda: states_of_actors(own_cluster).count("suspended") >= NODES)

            with upwell.init(own_cluster.address, namespace="lab"):
                with pytest.raises(upwell.exceptions.ActorAlreadyExistsError, match="upwell stop"):
                    Counter.options(name="tally 0").remote()
                assert Counter.options(name="tally 1", get_if_exists=True).remote() == upwell.get_actor("tally 1")
                assert second_run() == [11] * 4

            first.send_signal(signal.SIGCONT)
            printed, warned = first.communicate("\n", timeout=PATIENCE_S)
        finally:
            first.kill()
    assert printed.strip() == "[2, 2, 2, 2]", warned
