"""Spot machines, forgetting, finding the cluster, the systemd unit and backups, on real processes."""

import configparser
import contextlib
import json
import os
import shutil
import signal
import string
import subprocess
from pathlib import Path

import numpy
import pytest

import upwell
from support import PATIENCE_S, UPWELL, Counter, LocalCluster, echo, on_node, run_script, run_upwell, until
from upwell import get

COUNT_NODES = "import upwell; upwell.init({}); print(len(upwell.nodes()))"


@contextlib.contextmanager
def running_node(*flags):
    with subprocess.Popen([*UPWELL, "node", *map(str, flags)], stdout=subprocess.DEVNULL) as node:
        try:
            yield node
        finally:
            node.kill()


def ready(cluster):
    return [node["id"] for node in cluster.nodes() if node["state"] == "ready"]


def test_actors_outlive_all_their_spot_machines_which_can_then_be_forgotten(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    steady = ready(own_cluster)
    with contextlib.ExitStack() as spot_machines:
        processes = []
        for number in range(6):
            own = ["--dir", tmp_path / f"spot-{number}", "--machine", f"spot-{number}", "--listen", "127.0.0.1:0"]
            node = running_node("--spot", "--join", own_cluster.address, "--cpus", 1, *own)
            processes.append(spot_machines.enter_context(node))
        until(lambda: len(ready(own_cluster)) == 9)
        spot = [node["id"] for node in own_cluster.nodes() if "spot" in node["roles"]]
        counters = [Counter.options(**on_node(node, soft=True)).remote() for node in spot]
        assert get([counter.add.remote() for counter in counters]) == [1] * 6
        assert "is alive" in run_upwell("forget", spot[0], "--dir", own_cluster.directory).stderr
        # Frozen first, so that none has time to be replaced.
        for process in processes:
            process.send_signal(signal.SIGSTOP)
    assert get([counter.add.remote() for counter in counters], timeout=PATIENCE_S) == [2] * 6

    until(lambda: sum(node["state"] == "down" for node in own_cluster.nodes()) == 6)
    own_cluster.command("forget", "--all")
    assert [node["id"] for node in own_cluster.nodes()] == steady
    until(lambda: sorted(node["NodeID"] for node in upwell.nodes()) == steady)
    assert get([counter.add.remote() for counter in counters]) == [3] * 6


def test_a_forgotten_node_that_is_started_again_is_back(own_cluster):
    own_cluster.up(4, 1)
    own_cluster.command("drain", "00000002")
    until(lambda: run_upwell("forget", "00000002", "--dir", own_cluster.directory).returncode == 0)
    assert len(own_cluster.nodes()) == len(json.loads(own_cluster.command("list", "nodes", "--json"))) == 3
    assert "never had" in run_upwell("forget", "00000009", "--dir", own_cluster.directory).stderr
    own_cluster.command("up")
    assert len(ready(own_cluster)) == 4


def nodes_found(tmp_path):
    """How many nodes each kind of command sees."""
    (tmp_path / "count.py").write_text(COUNT_NODES.format(""))
    return {
        len(json.loads(run_upwell("status", "--json").stdout)["nodes"]),
        len(json.loads(run_upwell("list", "nodes", "--json").stdout)),
        int(run_upwell("run", tmp_path / "count.py").stdout),
        int(run_upwell("submit", "--wait", tmp_path / "count.py").stdout),
        int(run_script(COUNT_NODES.format("")).stdout),
        int(run_script(COUNT_NODES.format("'auto'")).stdout),
    }


def test_every_command_and_script_finds_the_same_cluster(home, own_cluster, tmp_path, monkeypatch):
    usual = LocalCluster(str(home / "cluster"))
    usual.up(2, 1)
    try:
        assert nodes_found(tmp_path) == {2}
        assert usual.address in run_script(COUNT_NODES.format("")).stderr
        assert [run_script(COUNT_NODES.format(own)).stdout for own in ["'local'", "num_cpus=1"]] == ["1\n", "2\n"]
        own_cluster.up(3, 1)
        with monkeypatch.context() as patch:
            patch.setenv("UPWELL_ADDRESS", own_cluster.address)
            assert nodes_found(tmp_path) == {3}
            assert len(usual.nodes()) == 2
    finally:
        usual.down()
    assert run_script(COUNT_NODES.format("")).stdout == "1\n"


def test_a_plain_node_is_found_on_its_own_machine_and_a_key_file_does_anywhere(home, tmp_path):
    key = tmp_path / "key"
    with running_node("--copies", 1, "--cpus", 1, "--listen", "127.0.0.1:0", "--key-file", key):
        address = json.loads(until(lambda: run_upwell("status", "--json").stdout))["address"]
        assert address in run_script(COUNT_NODES.format("")).stderr
        elsewhere = os.environ | {"UPWELL_HOME": str(tmp_path / "elsewhere"), "UPWELL_ADDRESS": address}
        assert run_upwell("status", env=elsewhere).returncode == 1
        assert run_upwell("status", "--key-file", key, env=elsewhere).returncode == 0
    assert "there is no cluster" in run_upwell("status").stderr


def test_the_units_command_joins_and_drains_on_sigterm_with_a_status_that_is_not_restarted(own_cluster, tmp_path):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[1] / "deploy/upwell.service")
    own_cluster.up(3, 1)
    flags = f"--join {own_cluster.address} --listen 127.0.0.1:0 --cpus 1"
    command = string.Template(unit["Service"]["ExecStart"]).substitute(STATE_DIRECTORY=tmp_path, UPWELL_FLAGS=flags)
    with running_node(*command.split()[2:]) as node:
        until(lambda: len(ready(own_cluster)) == 4)
        node.terminate()
        assert (node.wait(PATIENCE_S), unit["Service"]["Restart"]) == (0, "on-failure")


@contextlib.contextmanager
def stopped(cluster):
    cluster.down()
    yield
    cluster.command("up")


@contextlib.contextmanager
def frozen(cluster):
    pids = [node["pid"] for node in cluster.nodes()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]
        until(lambda: all(not it.exists() or "\tT " in (it / "status").read_text() for it in threads))
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("paused", [stopped, frozen])
def test_a_backup_brings_back_the_moment_at_which_it_was_taken(own_cluster, tmp_path, paused):
    own_cluster.up(3, 1)
    with upwell.init(own_cluster.address, namespace="kept"):
        totals = Counter.options(name="totals", lifetime="detached").remote()
        get([totals.add.remote(echo.remote(numpy.ones(1 << 17))) for _ in range(5)])
    with paused(own_cluster):
        shutil.copytree(own_cluster.directory, tmp_path / "backup")

    def add_one():
        with upwell.init(own_cluster.address, namespace="kept"):
            return set(get(upwell.get_actor("totals").add.remote(), timeout=PATIENCE_S))

    assert [add_one(), add_one()] == [{6}, {7}]
    with stopped(own_cluster):
        shutil.rmtree(own_cluster.directory)
        shutil.copytree(tmp_path / "backup", own_cluster.directory)
    assert add_one() == {6}
