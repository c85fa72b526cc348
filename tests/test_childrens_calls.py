"""A worker's child that uses the cluster never makes a call twice."""

import multiprocessing
import os
import signal
import threading

import pytest

import upwell
from support import until
from upwell.exceptions import NondeterminismError


@upwell.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self, more):
        self.count += more
        return self.count


def act(name, folder, manner):
    if manner == "after a cut":
        (folder / "begun").touch()
    counter = upwell.get_actor(name)
    if manner != "no call":
        upwell.get(counter.add.remote(1))
    os.kill(int((folder / "listener").read_text()), signal.SIGUSR1)
    until((folder / "go").exists)


@upwell.remote
def parent(name, folder, method, manner):
    (folder / "pid").write_text(str(os.getpid()))
    context = multiprocessing.get_context(method)
    upwell.get(upwell.get_actor(name).add.remote(0))
    if manner == "pool":
        with context.Pool(1) as pool:
            return pool.apply(act, (name, folder, manner))
    (child := context.Process(target=act, args=(name, folder, manner))).start()
    child.join()
    assert child.exitcode == 0


@pytest.mark.parametrize("manner", ["process", "pool", "after a cut", "no call"])
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_parent_that_dies_beside_its_child(method, manner, shared_cluster, tmp_path):
    heard = []
    earlier = signal.signal(signal.SIGUSR1, lambda *_: heard.append(True))
    (tmp_path / "listener").write_text(str(os.getpid()))
    with upwell.init(shared_cluster.address):
        counter = Counter.options(name="counter").remote()
        ref = parent.remote("counter", tmp_path, method, manner)
        until(lambda: heard)
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
        (tmp_path / "go").touch()
        if manner == "no call":
            upwell.get(ref)
        else:
            with pytest.raises(NondeterminismError, match="its child process had made calls"):
                upwell.get(ref)
        assert upwell.get(counter.add.remote(0)) == (manner != "no call")
    signal.signal(signal.SIGUSR1, earlier)


def in_a_fork(function, *args):
    if not (pid := os.fork()):
        try:
            function(*args)
        finally:
            os._exit(0)
    os.waitpid(pid, 0)


def in_a_spawned_child(function, *args):
    (child := multiprocessing.get_context("spawn").Process(target=function, args=args)).start()
    child.join()


@upwell.remote
def bare_parent(name, folder, manner):
    (folder / "pid").write_text(str(os.getpid()))
    upwell.get(upwell.get_actor(name).add.remote(0))
    between = {"fork's fork": [in_a_fork], "fork's spawn": [in_a_spawned_child]}.get(manner, [])
    if manner == "thread":
        (forker := threading.Thread(target=in_a_fork, args=(act, name, folder, manner))).start()
        return forker.join()
    return in_a_fork(*between, act, name, folder, manner)


@pytest.mark.parametrize("manner", ["fork", "fork's fork", "fork's spawn", "thread", "after a cut", "no call"])
def test_a_parent_that_dies_beside_a_bare_fork(manner, shared_cluster, tmp_path):
    heard = []
    earlier = signal.signal(signal.SIGUSR1, lambda *_: heard.append(True))
    (tmp_path / "listener").write_text(str(os.getpid()))
    with upwell.init(shared_cluster.address):
        counter = Counter.options(name="counter").remote()
        ref = bare_parent.remote("counter", tmp_path, manner)
        until(lambda: heard)
        os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
        (tmp_path / "go").touch()
        if manner == "no call":
            upwell.get(ref)
        else:
            with pytest.raises(NondeterminismError, match="its child process had made calls"):
                upwell.get(ref)
        assert upwell.get(counter.add.remote(0)) == (manner != "no call")
    signal.signal(signal.SIGUSR1, earlier)
