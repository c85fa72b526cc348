"""An incident can be read from the nodes' logs afterwards."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import upwell
from support import Counter, echo, on_node, run_upwell, until
from upwell import get


def lines(node, message, /, **fields):
    whole = Path(node["log"]).read_text().rpartition("\n")[0]
    parsed = [json.loads(line) for line in whole.splitlines() if line.startswith("{")]
    return [line for line in parsed if message in line["message"] and fields.items() <= line.items()]


def anywhere(nodes, message, **fields):
    return [line for node in nodes for line in lines(node, message, **fields)]


def test_the_logs_tell_the_story_of_a_false_death(own_cluster, monkeypatch):
    monkeypatch.setenv("UPWELL_LOG_FORMAT", "json")
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    nodes, victim = own_cluster.nodes(), own_cluster.other_node()
    counter = Counter.options(**on_node(victim["id"], soft=True)).remote()
    assert get(counter.add.remote()) == 1

    os.kill(victim["pid"], signal.SIGSTOP)
    try:
        assert get(counter.add.remote()) == 2
    finally:
        os.kill(victim["pid"], signal.SIGCONT)

    until(lambda: all(lines(node, "there is a new leader") for node in nodes))
    until(lambda: anywhere(nodes, "the leader checks on a node", suspect=victim["id"]))
    timeout = until(lambda: anywhere(nodes, "has not answered in time", suspect=victim["id"]))[0]
    assert timeout["after_ms"] >= timeout["max_wait_ms"] > 0
    until(lambda: anywhere(nodes, "a node has died", node=victim["id"]))
    until(lambda: anywhere(nodes, "a copy is dropped", copy=victim["id"]))
    until(lambda: anywhere(nodes, "an actor is restored", name="Counter"))
    until(lambda: len(lines(victim, "this node has joined")) >= 2)
    assert len(lines(victim, "was declared dead")) == len(lines(victim, "this node has joined")) - 1


def test_a_shard_says_when_it_stops_saving_and_when_it_goes_on(own_cluster, monkeypatch):
    monkeypatch.setenv("UPWELL_LOG_FORMAT", "json")
    own_cluster.up(2, 1)
    upwell.init(own_cluster.address)
    backup = own_cluster.other_node()
    [primary] = [node for node in own_cluster.nodes() if node["id"] != backup["id"]]
    earlier = len(lines(primary, "has stopped saving"))

    os.kill(backup["pid"], signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        try:
            result = pool.submit(lambda: get(echo.remote(1)))
            until(lambda: len(lines(primary, "has stopped saving")) > earlier)
            until(lambda: lines(primary, "a copy has stalled", copy=backup["id"]))
        finally:
            os.kill(backup["pid"], signal.SIGCONT)

    assert result.result() == 1
    until(lambda: len(lines(primary, "is saving again")) > earlier)


def test_a_node_refuses_a_log_format_that_it_does_not_have(home):
    done = run_upwell("node", "--copies", 1, env={**os.environ, "UPWELL_LOG_FORMAT": "xml"})
    assert done.returncode == 1 and "UPWELL_LOG_FORMAT must be text or json" in done.stderr
