"""A worker's child that uses the cluster never makes a call twice."""

import asyncio
import functools
import multiprocessing
import os
import shlex
import signal
import subprocess
import sys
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
    if manner == "after a snapshot":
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


def is_refused(start, cluster, folder, manner):
    heard, has_raised = [], False
    calls = int(manner not in ("no call", "own actor", "another cluster"))
    earlier = signal.signal(signal.SIGUSR1, lambda *_: heard.append(True))
    (folder / "listener").write_text(str(os.getpid()))
    (folder / "address").write_text(cluster.address)
    with upwell.init(cluster.address, namespace="commands"):
        counter = Counter.options(name="counter").remote()
        ref = start(folder)
        until(lambda: heard)
        os.kill(int((folder / "pid").read_text()), signal.SIGKILL)
        (folder / "go").touch()
        try:
            upwell.get(ref)
        except NondeterminismError as error:
            has_raised = True
            assert "its child process had made calls" in str(error)
        assert upwell.get(counter.add.remote(0)) == calls
    signal.signal(signal.SIGUSR1, earlier)
    return has_raised


@pytest.mark.parametrize("manner", ["process", "pool", "after a snapshot", "no call"])
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_parent_that_dies_beside_its_child(method, manner, shared_cluster, tmp_path):
    start = functools.partial(parent.remote, "counter", method=method, manner=manner)
    assert is_refused(start, shared_cluster, tmp_path, manner) == (manner != "no call")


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


@pytest.mark.parametrize("manner", ["fork", "fork's fork", "fork's spawn", "thread", "after a snapshot", "no call"])
def test_a_parent_that_dies_beside_a_bare_fork(manner, shared_cluster, tmp_path):
    start = functools.partial(bare_parent.remote, "counter", manner=manner)
    assert is_refused(start, shared_cluster, tmp_path, manner) == (manner != "no call")


def add_one():
    upwell.get(upwell.get_actor("counter").add.remote(1))


def fork_twice():
    for _ in range(2):
        in_a_fork(in_a_spawned_child, add_one)


def test_the_children_of_a_childs_two_forks_both_call(shared_cluster):
    def task():
        (child := multiprocessing.get_context("fork").Process(target=fork_twice)).start()
        child.join()

    with upwell.init(shared_cluster.address):
        counter = Counter.options(name="counter").remote()
        upwell.get(upwell.remote(task).remote())
        assert upwell.get(counter.add.remote(0)) == 2


PROGRAM = """
import os, pathlib, signal, sys, time, upwell

folder, manner = pathlib.Path(sys.argv[1]), sys.argv[2]
if manner == "after a snapshot":
    (folder / "begun").touch()
upwell.init("local" if manner == "another cluster" else (folder / "address").read_text())
if manner in ("own actor", "another cluster"):
    upwell.get(upwell.remote(num_cpus=0)(type("Own", (), dict(call=lambda _: 0))).remote().call.remote())
elif manner == "by its own actor":
    relay = upwell.remote(num_cpus=0)(type("Own", (), dict(call=lambda _, it: upwell.get(it.add.remote(1)))))
    upwell.get(relay.remote().call.remote(upwell.get_actor("counter", namespace="commands")))
else:
    upwell.get(upwell.get_actor("counter", namespace="commands").add.remote(1))
if manner != "ends":
    os.kill(int((folder / "listener").read_text()), signal.SIGUSR1)
    while not (folder / "go").exists():
        time.sleep(0.05)
"""


async def by_asyncio(words):
    await (await asyncio.create_subprocess_exec(*words)).wait()


FEW_VARIABLES = "PATH", "UPWELL_HOME"
STARTERS = {
    "run": subprocess.run,
    "Popen": lambda words: subprocess.Popen(words, env=os.environ | {"OTHER": "1"}).wait(),
    "few variables": lambda words: subprocess.run(words, env={it: os.environ[it] for it in FEW_VARIABLES}),
    "system": lambda words: os.system(shlex.join(words)),
    "asyncio": lambda words: asyncio.run(by_asyncio(words)),
    "fork and exec": lambda words: os.spawnv(os.P_WAIT, words[0], words),
    "posix_spawn": lambda words: os.waitpid(os.posix_spawn(words[0], words, os.environ), 0),
    "a child's": lambda words: in_a_spawned_child(subprocess.run, words),
}


@upwell.remote
def commander(folder, starter, manner):
    (folder / "pid").write_text(str(os.getpid()))
    words = [sys.executable, "-c", PROGRAM, str(folder)]
    if manner == "after one that has ended":
        STARTERS[starter]([*words, "ends"])
        manner = "own actor"
    STARTERS[starter]([*words, manner])


RAISING = [(it, manner) for it in STARTERS for manner in ("call", "after a snapshot")] + [("run", "by its own actor")]
GOING_ON = [("run", it) for it in ("own actor", "another cluster", "after one that has ended")]


@pytest.mark.parametrize(("starter", "manner"), RAISING + GOING_ON)
def test_a_parent_that_dies_beside_a_command(starter, manner, shared_cluster, tmp_path):
    start = functools.partial(commander.remote, starter=starter, manner=manner)
    assert is_refused(start, shared_cluster, tmp_path, manner) == ((starter, manner) in RAISING)
