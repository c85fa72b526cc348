"""A bug that panics costs one shard, which says so, and no node. No shipped program has these bugs."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

import upwell
from support import Counter, echo, here, on_node, run_upwell, until
from upwell import get, remote
from upwell.exceptions import ObjectLostError, SessionLost, ShardQuarantinedError

NODES = 4

pytestmark = pytest.mark.timeout(120, func_only=True)  # The first may have to build its node.


@pytest.fixture(scope="module")
def planted_node():
    # The same options as `cargo test`, which has then built it already.
    build = "cargo build --locked --workspace --profile test --example planted_node --message-format json"
    built = subprocess.run(build.split(), cwd=Path(__file__).parents[1], check=True, stdout=subprocess.PIPE, text=True)
    return next(path for line in built.stdout.splitlines() if (path := json.loads(line).get("executable")))


class BuggyCluster:
    """A cluster that `up` has founded, and whose nodes have been replaced by ones with bugs."""

    def __init__(self, cluster, program):
        self.cluster, self.program = cluster, program
        cluster.up(NODES, 1)
        self.nodes = {node["id"]: node for node in cluster.nodes()}
        cluster.down()
        self.processes = {name: self.start(name) for name in self.nodes}
        until(self.is_whole)

    def start(self, name):
        node, key = self.nodes[name], Path(self.cluster.directory, "cluster.key")
        others = [other["endpoint"] for other in self.nodes.values() if other is not node]
        command = [self.program, node["dir"], key, sys.executable, node["machine"], node["endpoint"], *others]
        with open(node["log"], "w") as log:
            return subprocess.Popen(command, stderr=log)

    def command(self, *arguments):
        return run_upwell(*arguments, "--address", self.cluster.address)

    def status(self):
        return json.loads(self.command("status", "--json").stdout or '{"nodes": [], "shards": []}')

    def is_whole(self):
        shards = self.status()["shards"]
        return sum(shard["ready"] and len(shard["backups"]) == 2 for shard in shards) == NODES

    def quarantined(self):
        return [shard["home"] for shard in self.status()["shards"] if "quarantined" in (shard["outage"] or "")]

    def log(self, name):
        return Path(self.nodes[name]["log"]).read_text()

    def assert_no_node_has_died(self):
        assert all(process.poll() is None for process in self.processes.values())
        assert not any(f"node {name} starts again:" in self.log(name) for name in self.nodes)

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def install_fix(self):
        self.stop()
        self.cluster.command("up")


@pytest.fixture
def buggy(own_cluster, planted_node, monkeypatch):
    monkeypatch.setenv("UPWELL_KEY_FILE", f"{own_cluster.directory}/cluster.key")
    cluster = BuggyCluster(own_cluster, planted_node)
    upwell.init(own_cluster.address)
    yield cluster
    upwell.shutdown()
    cluster.stop()


@pytest.fixture
def victim(buggy):
    """A node that has neither the driver nor the registry of names."""
    return [name for name in buggy.nodes if name != here()][-1]


@remote(num_cpus=0)
def relay(refs):
    return get(refs[0])


def test_a_request_that_panics_ends_its_driver_and_costs_no_shard(buggy):
    home, written = here(), upwell.put("saved").hex()
    with pytest.raises(SessionLost, match=r"keep meeting a bug in Upwell \(a planted bug\)"):
        get(echo.remote("poison a request"))
    until(buggy.is_whole)
    upwell.shutdown()
    upwell.init(buggy.cluster.address)
    assert get(upwell.ObjectRef.from_hex(written)) == "saved"
    assert "panicked" in buggy.log(home)
    buggy.assert_no_node_has_died()


def test_a_letter_that_panics_quarantines_one_shard_until_there_is_a_fix(buggy, victim):
    counter = Counter.options(num_cpus=0, **on_node(victim, soft=True)).remote()
    assert get(counter.add.remote()) == 1
    poisoned = echo.options(**on_node(victim, soft=True)).remote("poison a letter")
    call = counter.add.remote()
    dependent = relay.remote([echo.remote(call)])
    for read in (lambda: get(poisoned), dependent.future().result, lambda: upwell.wait([poisoned, dependent])):
        with pytest.raises(ShardQuarantinedError, match=f"{victim} is quarantined.*a planted bug"):
            read()
    assert get(echo.remote("the rest carries on")) == "the rest carries on"
    assert buggy.quarantined() == [victim]
    assert "is quarantined: a planted bug" in buggy.log(victim)
    assert "in vain" in buggy.command("retry", victim).stderr
    buggy.assert_no_node_has_died()

    buggy.install_fix()
    assert buggy.cluster.node(victim)["state"] == "quarantined"
    buggy.cluster.command("retry", victim)
    assert get([poisoned, dependent]) == ["poison a letter", 2]


def test_a_record_that_panics_on_replay_quarantines_one_shard_which_can_be_given_up(buggy, victim):
    counter = Counter.options(num_cpus=0, **on_node(victim, soft=True)).remote()
    assert get(counter.add.remote()) == 1
    get(echo.options(**on_node(victim)).remote(["poison a replay"]))
    buggy.processes[victim].kill()
    buggy.processes.pop(victim).wait()
    call = counter.add.remote()
    with pytest.raises(ShardQuarantinedError, match="a planted bug"):
        get(call)
    assert buggy.quarantined() == [victim]

    assert "is lost" in buggy.command("declare-lost", victim).stdout
    with pytest.raises(ObjectLostError):
        get(call)
    assert get(echo.remote("the rest carries on")) == "the rest carries on"
    buggy.assert_no_node_has_died()


def test_a_driver_whose_own_shard_is_quarantined_is_told(buggy):
    home, pending = here(), upwell.put("poison a replay")
    buggy.processes[home].kill()
    buggy.processes.pop(home).wait()
    with pytest.raises(SessionLost, match=f"{home} is quarantined"):
        get(echo.remote(pending))
