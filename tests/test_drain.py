"""Nodes that leave in good order."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import numpy
import psutil
import pytest

import upwell
from support import attempt, here, is_running, on_node, until
from upwell import get, remote


@remote(num_cpus=0)
class Tally:
    def __init__(self, path):
        self.path, self.count = path, 0

    def add(self):
        attempt(self.path)
        self.count += 1
        return self.count

    def node(self):
        return here()


@remote
def held_back(runs, gate):
    attempt(runs)
    until(gate.exists)
    return here()


@remote(deterministic=True)
def large(runs):
    attempt(runs)
    return numpy.ones(1 << 17)


@pytest.mark.parametrize("how", ["command", "signal"])
def test_a_drain_moves_actors_finishes_tasks_and_runs_nothing_twice(own_cluster, tmp_path, how):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()
    there = on_node(victim["id"], soft=True)
    result = large.options(**there).remote(tmp_path / "large")
    upwell.wait([result])
    tally = Tally.options(**there).remote(tmp_path / "calls")
    assert get([tally.add.remote() for _ in range(20)] + [tally.node.remote()])[-1] == victim["id"]
    task = held_back.options(**there).remote(tmp_path / "runs", tmp_path / "gate")
    until((tmp_path / "runs").exists)

    if how == "command":
        command = subprocess.Popen(own_cluster.command_line("drain", victim["id"]))
    else:
        os.kill(victim["pid"], signal.SIGTERM)
    until(lambda: get(tally.node.remote()) != victim["id"])
    assert own_cluster.node(victim["id"])["state"] == "draining"
    (tmp_path / "gate").touch()
    assert how == "signal" or command.wait() == 0
    until(lambda: not is_running(victim["pid"]))

    assert (get(task), get(tally.add.remote()), get(result).sum()) == (victim["id"], 21, 1 << 17)
    assert [len((tmp_path / name).read_text()) for name in ("calls", "runs", "large")] == [21, 1, 1]
    assert all(len(shard["backups"]) == 2 for shard in own_cluster.settled_status()["shards"])


@pytest.mark.parametrize("copies", [1, 3])
def test_the_leader_and_the_drivers_own_node_can_be_drained_and_come_back(own_cluster, copies):
    own_cluster.up(4, 1, "--copies", copies)
    upwell.init(own_cluster.address)
    value = upwell.put(numpy.ones(1 << 17))
    leader = next(node["id"] for node in own_cluster.nodes() if "leader" in node["roles"])
    for node in {leader, here()}:
        own_cluster.command("drain", node)
    assert get(remote(numpy.sum).remote(value)) == 1 << 17
    own_cluster.command("up")
    assert get(remote(numpy.sum).remote(value)) == 1 << 17


def test_a_second_signal_ends_a_drain_at_once(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    upwell.init(own_cluster.address)
    victim = own_cluster.nodes()[2]
    task = held_back.options(**on_node(victim["id"], soft=True)).remote(tmp_path / "runs", tmp_path / "gate")
    until((tmp_path / "runs").exists)
    os.kill(victim["pid"], signal.SIGTERM)
    until(lambda: own_cluster.node(victim["id"])["state"] == "draining")
    os.kill(victim["pid"], signal.SIGTERM)
    until(lambda: not is_running(victim["pid"]))
    (tmp_path / "gate").touch()
    assert get(task) != victim["id"]
    with open(victim["log"]) as log:
        assert "handed" not in log.read()


def test_a_node_with_nobody_to_hand_over_to_refuses_the_command_and_obeys_the_signal(own_cluster):
    own_cluster.up(2, 1)
    node = own_cluster.nodes()[0]
    done = subprocess.run(own_cluster.command_line("drain", node["id"]), capture_output=True, text=True)
    assert done.returncode == 1 and "too few other machines" in done.stderr
    os.kill(node["pid"], signal.SIGTERM)
    until(lambda: not is_running(node["pid"]))


def test_a_drain_lets_overlapping_calls_finish_and_then_checkpoints_their_actor(own_cluster, tmp_path):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim = own_cluster.other_node()
    tally = Tally.options(max_concurrency=2, **on_node(victim["id"], soft=True)).remote(tmp_path / "calls")
    marker = Tally.options(**on_node(victim["id"], soft=True)).remote(tmp_path / "unused")
    held = tally.__ray_call__.remote(lambda _self: until((tmp_path / "gate").exists))
    assert get([tally.add.remote(), marker.node.remote()]) == [1, victim["id"]]

    os.kill(victim["pid"], signal.SIGTERM)
    until(lambda: get(marker.node.remote()) != victim["id"])
    (tmp_path / "gate").touch()
    assert get([held, tally.add.remote()]) == [True, 2]
    assert (tmp_path / "calls").read_text() == ".."


@pytest.mark.parametrize("order", [list, reversed], ids=["the node first", "the node last"])
def test_nothing_that_a_machines_shutdown_causes_is_saved(own_cluster, tmp_path, order):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim, gate = own_cluster.other_node(), tmp_path / "gate"
    waiting = "sh", "-c", f"until [ -e {gate} ]; do sleep 0.1; done"

    def sleep():
        until(gate.exists)

    def run_a_command():
        subprocess.run(waiting, check=True)

    def have_a_handler():
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        sleep()

    @remote(num_cpus=0, **on_node(victim["id"], soft=True))
    def task(work):
        (tmp_path / work.__name__).touch()
        work()
        return "done"

    # With no retries a command is not made again, even after a power cut.
    works = {sleep: 0, run_a_command: 1, have_a_handler: 0}
    refs = [task.options(max_retries=retries).remote(work) for work, retries in works.items()]
    until(lambda: all((tmp_path / work.__name__).exists() for work in works))
    node = psutil.Process(victim["pid"])
    until(lambda: any(it.name() == "sh" for it in node.children(recursive=True)))
    for process in order([node, *node.children(recursive=True)]):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()
        time.sleep(0.01)
    time.sleep(1)
    gate.touch()
    assert get(refs, timeout=60) == ["done"] * len(works)
