"""Shards with every copy out of reach: for a while, or for good."""

import os
import shutil
import signal
import subprocess
import time

import numpy
import pytest

import upwell
from support import PATIENCE_S, Counter, echo, here, is_running, on_node, once_exists, script, until
from upwell import get, remote
from upwell.exceptions import GetTimeoutError, ObjectLostError, SessionLost


@pytest.fixture
def cluster(own_cluster):
    """With two copies on five nodes, a shard can lose both while most voters live. The driver is at the first."""
    own_cluster.up(5, 1, "--copies", 2)
    upwell.init(own_cluster.address)
    return own_cluster


def copies_of(cluster, home):
    shard = next(shard for shard in cluster.settled_status()["shards"] if shard["home"] == home)
    return [cluster.node(holder) for holder in (shard["primary"], *shard["backups"])]


def send(nodes, which):
    for node in nodes:
        os.kill(node["pid"], which)


def kill_copies(cluster, home):
    nodes = copies_of(cluster, home)
    # Frozen first, so that neither has time to replace the other.
    send(nodes, signal.SIGSTOP)
    send(nodes, signal.SIGKILL)
    until(lambda: not any(is_running(node["pid"]) for node in nodes))
    return nodes


def await_warning(stderr, ref, words):
    """Waits for `ref`, as a program would, until the words are printed."""

    def is_printed():
        with pytest.raises(GetTimeoutError):
            get(ref, timeout=7)
        return words in stderr()

    until(is_printed)
    return stderr()


def work_on_third_node(cluster, gate):
    there = on_node(cluster.nodes()[2]["id"], soft=True)
    counter = Counter.options(name="counter", num_cpus=0, **there).remote()
    task = once_exists.options(**there).remote(gate, "done")
    large = remote(lambda: numpy.ones(1 << 17)).options(**there).remote()
    upwell.wait([large])
    assert get(counter.add.remote()) == 1
    return counter, task, large


def test_work_waits_for_a_shard_and_says_why_and_resumes_when_its_copies_return(cluster, tmp_path, stderr):
    counter, task, large = work_on_third_node(cluster, tmp_path / "gate")
    holders = kill_copies(cluster, cluster.nodes()[2]["id"])
    call = counter.add.remote()
    warning = await_warning(stderr, call, "has no copy in reach")
    assert all(node["id"] in warning for node in holders)
    assert "has no copy in reach" in cluster.command("status")
    assert get(echo.remote("the rest carries on")) == "the rest carries on"

    cluster.command("up")
    (tmp_path / "gate").touch()
    assert (get(call), get(task), get(large).sum()) == (2, "done", 1 << 17)


@pytest.mark.parametrize("verdict", ["an operator's", "empty disks"])
def test_once_a_loss_is_final_what_depends_on_it_fails_and_the_rest_carries_on(cluster, tmp_path, verdict):
    counter, task, large = work_on_third_node(cluster, tmp_path / "gate")
    home = cluster.nodes()[2]["id"]
    holders = kill_copies(cluster, home)
    call = counter.add.remote()
    if verdict == "an operator's":
        until(lambda: "has no copy in reach" in cluster.command("status"))
        assert "is lost" in cluster.command("declare-lost", home)
    else:
        for node in holders:
            shutil.rmtree(node["dir"])
    cluster.command("up")

    for ref in (call, task, large, counter.add.remote(), echo.remote(task)):
        with pytest.raises(ObjectLostError):
            get(ref)
    assert get(Counter.options(name="counter", num_cpus=0).remote(5).add.remote()) == 6
    assert cluster.node(home)["state"] == "lost"
    assert "empty folder" in cluster.command("status")
    cluster.command("drain", home)


def test_a_driver_is_told_when_its_own_shard_is_out_of_reach_and_when_it_is_lost(cluster, tmp_path, stderr):
    task = once_exists.remote(tmp_path / "gate")
    home = here()
    kill_copies(cluster, home)
    await_warning(stderr, task, "cut off from its shard")
    cluster.command("declare-lost", home)
    with pytest.raises(SessionLost, match="gone for good"):
        get(task)
    upwell.shutdown()
    upwell.init(cluster.address)
    assert get(echo.remote(7)) == 7


def test_names_outlive_the_shard_that_kept_them(cluster):
    founder, spared = here(), cluster.nodes()[3]["id"]
    named = Counter.options(name="counter", namespace="kept", lifetime="detached", num_cpus=0, **on_node(spared))
    assert get(remote(lambda: get(named.remote().add.remote())).options(**on_node(spared)).remote()) == 1
    upwell.shutdown()
    kill_copies(cluster, founder)
    until(lambda: "has no copy in reach" in cluster.command("status"))
    cluster.command("declare-lost", founder)

    upwell.init(cluster.address, namespace="kept")
    counter = upwell.get_actor("counter")
    assert get(counter.add.remote()) == 2
    with pytest.raises(ValueError, match="counter"):
        named.remote()
    upwell.kill(counter)
    assert get(named.remote(5).add.remote()) == 6


def test_a_driver_that_leaves_a_frozen_node_is_not_taken_for_dead_when_that_wakes(cluster, tmp_path, stderr):
    copies = copies_of(cluster, here())
    others = [node for node in cluster.nodes() if node["id"] not in {copy["id"] for copy in copies}]
    task = once_exists.remote(tmp_path / "gate", "done")
    send(copies, signal.SIGSTOP)
    await_warning(stderr, task, "cut off from its shard")
    # The copies get a moment in which to save, before they hear that they were given up.
    send(others, signal.SIGSTOP)
    send(copies, signal.SIGCONT)
    time.sleep(0.3)
    send(others, signal.SIGCONT)
    (tmp_path / "gate").touch()
    assert get(task) == "done"


def test_a_driver_that_gives_up_waiting_for_its_welcome_is_not_taken_for_dead(own_cluster, tmp_path):
    source = """
        import os, pathlib, signal, sys, support, upwell
        upwell.init(sys.argv[1])
        counter = support.Counter.remote()
        upwell.get(counter.add.remote())
        pathlib.Path(sys.argv[2]).write_text(upwell.get_runtime_context().get_node_id())
        os.kill(os.getpid(), signal.SIGSTOP)
        assert upwell.get(counter.add.remote()) == 2
    """
    own_cluster.up(3, 2)
    driver = subprocess.Popen(script(source, own_cluster.address, tmp_path / "home"), cwd=os.path.dirname(__file__))
    os.waitpid(driver.pid, os.WUNTRACED)
    home = own_cluster.node((tmp_path / "home").read_text())
    send([home], signal.SIGKILL)

    def once_moved():
        shard = next(shard for shard in own_cluster.status()["shards"] if shard["home"] == home["id"])
        return shard["primary"] not in (None, home["id"]) and shard["backups"]

    backups = [own_cluster.node(backup) for backup in until(once_moved)]
    time.sleep(2)  # Nothing shows when the heir begins to serve.
    # A welcome waits for a save, and a driver waits five seconds for a welcome.
    send(backups, signal.SIGSTOP)
    driver.send_signal(signal.SIGCONT)
    time.sleep(7)
    send(backups, signal.SIGCONT)
    assert driver.wait(PATIENCE_S) == 0


def test_a_driver_is_told_when_its_shard_lacks_a_second_copy(own_cluster, stderr):
    own_cluster.up(2, 1)
    upwell.init(own_cluster.address)
    assert get(echo.remote(0)) == 0
    other = own_cluster.other_node()
    os.kill(other["pid"], signal.SIGKILL)
    until(lambda: not is_running(other["pid"]))
    with upwell.batch():
        task = echo.remote(1)
        assert other["id"] in await_warning(stderr, task, "is not saving")
        own_cluster.command("up")
    assert get(task) == 1


def test_with_memory_durability_killing_every_process_loses_nothing_and_needs_no_operator(own_cluster):
    own_cluster.up(3, 1, "--durability", "memory")
    upwell.init(own_cluster.address)
    counter = Counter.remote()
    large = upwell.put(numpy.arange(100_000))
    counts = [counter.add.remote() for _ in range(200)]
    nodes = own_cluster.nodes()
    counts += [counter.add.remote() for _ in range(20)]
    send(nodes, signal.SIGSTOP)
    send(nodes, signal.SIGKILL)
    until(lambda: not any(is_running(node["pid"]) for node in nodes))
    own_cluster.command("up")
    assert get(counts, timeout=PATIENCE_S) == list(range(1, 221))
    assert get(large, timeout=PATIENCE_S)[-1] == 99_999


def test_a_shard_that_is_being_served_cannot_be_declared_lost(shared_cluster):
    command = shared_cluster.command_line("declare-lost", shared_cluster.nodes()[0]["id"])
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1 and "no shard that is waiting" in done.stderr
