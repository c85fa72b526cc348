"""A cluster that is large enough for popular things to spread down trees."""

import os
import signal

import pytest

import upwell
from benchmarks.crowd import phases
from benchmarks.crowd.cluster import started
from support import Counter, on_node, until

NODES = 24
pytestmark = pytest.mark.alone


@pytest.fixture(scope="module")
def crowd():
    with started(NODES, copies=4, durability="disk") as (crowd, _), upwell.init(crowd.address_of(crowd.nodes()[-1])):
        yield crowd


@upwell.remote
def look_up(name):
    try:
        return upwell.get(upwell.get_actor(name).add.remote(0))
    except ValueError:
        return None


@upwell.remote
def size_of(weights):
    return len(weights)


def everywhere(function, nodes, argument):
    return set(upwell.get([function.options(**on_node(node["id"])).remote(argument) for node in nodes]))


def test_what_every_node_wants_leaves_its_source_at_most_five_times(crowd):
    ids = [node["id"] for node in crowd.nodes()]
    figures = phases.hot(crowd, ids, source=ids[-1], registry=ids[0])
    assert all(1 <= figure["left_source"] <= 5 for figure in figures.values()), figures


def test_names_and_weights_still_spread_when_nodes_that_passed_them_on_are_killed(crowd):
    nodes = crowd.nodes()
    first = Counter.options(name="counter", num_cpus=0, **on_node(nodes[-1]["id"])).remote(1)
    weights = upwell.put(bytes(1_000_000))
    assert everywhere(look_up, nodes, "counter") == {1}
    letters = {node["id"]: node["counts"]["letters_written"] for node in crowd.nodes()}
    relay = max(nodes[1:-1], key=lambda node: letters[node["id"]])
    early_readers = [relay, *(node for node in nodes[5:-1] if node is not relay)][:2]
    assert everywhere(size_of, early_readers, weights) == {1_000_000}

    for node in early_readers:
        os.kill(node["pid"], signal.SIGKILL)
    survivors = [node for node in nodes if node not in early_readers]
    assert everywhere(size_of, survivors, weights) == {1_000_000}
    upwell.kill(first)
    assert everywhere(look_up, survivors, "counter") == {None}
    second = Counter.options(name="counter", num_cpus=0).remote(2)
    assert everywhere(look_up, survivors, "counter") == {upwell.get(second.add.remote(0))}
    until(lambda: all(len(shard["backups"]) == 3 for shard in crowd.status()["shards"]))
