"""Workers run ahead of the log, behind their gates. Freezing the other two nodes keeps the third from saving."""

import contextlib
import ctypes
import inspect
import mmap
import multiprocessing
import os
import resource
import secrets
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest

import upwell
from support import echo, here, on_node, until
from upwell import get, remote
from upwell.exceptions import GetTimeoutError

# Ample for what must not happen, were it going to.
GRACE_S = 0.5
PR_SET_NAME = 15
MARK = b"key-"
PIPE_BYTES = 1 << 20


@pytest.fixture
def cluster(own_cluster, monkeypatch, request):
    monkeypatch.setenv("UPWELL_WORKERS_WAIT", getattr(request, "param", ""))
    own_cluster.up(3, 2)
    upwell.init(own_cluster.address)
    return own_cluster


@contextlib.contextmanager
def nothing_saved(cluster):
    """From when a worker is in `await_freeze`. Gives what says whether that has come to `reach`."""
    nodes = {node["id"]: psutil.Process(node["pid"]) for node in cluster.nodes()}

    def named(name):
        for node_id, node in nodes.items():
            for worker in node.children(recursive=True):
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{worker.pid}/comm").read_text().strip() == name:
                        return node_id, worker

    home, worker = until(lambda: named("ready"))
    others = [node for node_id, node in nodes.items() if node_id != home]
    upwell.put("all before it is saved").hex()
    for node in others:
        node.suspend()
    try:
        worker.rlimit(resource.RLIMIT_MSGQUEUE, (0, 0))
        yield lambda: named("reached") is not None
    finally:
        for node in others:
            node.resume()


def await_freeze():
    """Nothing records a process's name or its limits, or holds them back."""
    ctypes.CDLL(None).prctl(PR_SET_NAME, b"ready")
    limits = (ctypes.c_long * 2)(1, 1)
    while limits[0]:
        ctypes.CDLL(None).usleep(5000)
        ctypes.CDLL(None).getrlimit(resource.RLIMIT_MSGQUEUE, limits)


def reach():
    ctypes.CDLL(None).prctl(PR_SET_NAME, b"reached")


@remote(num_cpus=0)
class Oracle:
    def draw(self):
        return MARK + secrets.token_hex(8).encode()

    def tell(self, path, key):
        with upwell.unrecorded():
            path.write_bytes(key)


def by_python(folder, port, oracle):
    return (folder / "seen").write_bytes


def by_unrecorded(folder, port, oracle):
    return upwell.unrecorded(saves=False)((folder / "seen").write_bytes)


def by_native_write(folder, port, oracle):
    with upwell.unrecorded(saves=False):
        file = os.open(folder / "seen", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    return upwell.unrecorded(saves=False)(lambda key: ctypes.CDLL(None).write(file, key, len(key)))


def by_name(folder, port, oracle):
    return lambda key: ctypes.CDLL(None).mkdir(bytes(folder) + b"/" + key, 0o700)


def by_socket(folder, port, oracle):
    return socket.create_connection(("127.0.0.1", port)).sendall


def by_command(folder, port, oracle):
    return lambda key: subprocess.run(["mkdir", "-p", bytes(folder) + b"/" + key], check=True)


def by_callee(folder, port, oracle):
    return lambda key: get(oracle.tell.remote(folder / "seen", key))


def by_later_map(folder, port, oracle):
    with upwell.unrecorded(saves=False):
        (folder / "seen").write_bytes(bytes(64))
        file = os.open(folder / "seen", os.O_RDWR)
    return upwell.unrecorded(saves=False)(lambda key: mmap.mmap(file, 0).write(key))


def beside_a_lock(folder, port, oracle):
    """As tqdm has one. No child could see it."""
    lock = multiprocessing.RLock()
    return lambda key: (folder / "seen").write_bytes(key) and lock


def after_a_map(folder, port, oracle):
    with upwell.unrecorded(saves=False):
        (folder / "other").write_bytes(bytes(64))
        mmap.mmap(os.open(folder / "other", os.O_RDWR), 0).close()
    return (folder / "seen").write_bytes


def by_map(folder, port, oracle):
    with upwell.unrecorded(saves=False):
        (folder / "seen").write_bytes(bytes(64))
        return upwell.unrecorded(saves=False)(mmap.mmap(os.open(folder / "seen", os.O_RDWR), 0).write)


def by_blocked_write(folder, port, oracle):
    buffer, libc = ctypes.create_string_buffer(PIPE_BYTES), ctypes.CDLL(None)
    with upwell.unrecorded(saves=False):
        pipe = os.open(folder / "pipe", os.O_WRONLY)
    write = upwell.unrecorded(saves=False)(lambda: libc.write(pipe, buffer, PIPE_BYTES))
    threading.Thread(target=write, daemon=True).start()
    with upwell.unrecorded(saves=False):
        until(lambda: not select.select([], [pipe], [], 0)[1])
    return lambda key: ctypes.memmove(ctypes.byref(buffer, PIPE_BYTES - 64), key, len(key))


GATED = [by_python, by_unrecorded, by_native_write, by_name, by_socket, by_command, by_callee, by_later_map]
GATED += [beside_a_lock, after_a_map]
EXPOSED = [by_map, by_blocked_write]


@remote(num_cpus=0)
def show(prepare, folder, port, oracle):
    act = prepare(folder, port, oracle)
    get(oracle.draw.remote())
    await_freeze()
    key = get(oracle.draw.remote())
    reach()
    act(key)
    return key


@pytest.mark.parametrize("channel", GATED + EXPOSED, ids=lambda it: it.__name__)
def test_what_a_worker_has_read_is_not_seen_outside_until_it_is_saved(cluster, tmp_path, channel):
    listener, heard = socket.create_server(("127.0.0.1", 0)), []
    os.mkfifo(tmp_path / "pipe")
    pipe = os.open(tmp_path / "pipe", os.O_RDWR)
    if channel is by_socket:
        threading.Thread(target=lambda: heard.append(listener.accept()[0].recv(64)), daemon=True).start()

    def seen():
        written = (tmp_path / "seen").read_bytes() if (tmp_path / "seen").exists() else b""
        return b"".join([*heard, written, *os.listdir(bytes(tmp_path))])

    at_home = on_node(here(), soft=True)
    key = show.options(**at_home).remote(
        channel, tmp_path, listener.getsockname()[1], Oracle.options(**at_home).remote()
    )
    with nothing_saved(cluster) as has_reached:
        if channel in GATED:
            until(has_reached)
        time.sleep(GRACE_S)
        assert has_reached() == (channel in GATED)
        assert MARK not in seen()
    key = get(key)
    if channel is by_blocked_write:
        heard.append(os.fdopen(pipe, "rb").read(PIPE_BYTES))
    until(lambda: key in seen())


@remote(num_cpus=0)
def count(oracle):
    """Each round reads a put, a child's result and an actor's reply."""
    child = echo.options(num_cpus=0, **on_node(here(), True))

    def draw():
        return get(child.remote(upwell.put(1))), get(oracle.draw.remote())

    draw()
    await_freeze()
    drawn = [draw() for _ in range(3)]
    reach()
    return drawn


def test_a_task_goes_on_unsaved_but_the_driver_is_shown_nothing_until_it_is_saved(cluster):
    at_home = on_node(here(), soft=True)
    drawn = count.options(**at_home).remote(Oracle.options(**at_home).remote())
    with nothing_saved(cluster) as has_reached:
        until(has_reached)
        with pytest.raises(GetTimeoutError):
            get(drawn, timeout=GRACE_S)
    assert len(set(get(drawn))) == 3


@pytest.mark.parametrize("cluster", ["1"], indirect=True)
def test_a_switch_has_workers_wait(cluster):
    at_home = on_node(here(), soft=True)
    drawn = count.options(**at_home).remote(Oracle.options(**at_home).remote())
    with nothing_saved(cluster) as has_reached:
        time.sleep(GRACE_S)
        assert not has_reached()
    assert len(set(get(drawn))) == 3


@remote(num_cpus=0)
class Noisy:
    def __init__(self):
        self.born_in = None

    def make_noise(self):
        ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)
        self.born_in = self.born_in or os.getpid()
        return self.born_in, os.getpid()

    def show(self, folder, oracle):
        await_freeze()
        key = get(oracle.draw.remote())
        reach()
        by_unrecorded(folder, None, None)(key)
        return key


def test_a_restored_actor_runs_ahead_behind_its_gate(cluster, tmp_path):
    at_home = on_node(here(), soft=True)
    actor, oracle = Noisy.options(**at_home).remote(), Oracle.options(**at_home).remote()
    (first, _), _ = get([actor.make_noise.remote(), oracle.draw.remote()])
    os.kill(first, signal.SIGKILL)
    born_in, second = get(actor.make_noise.remote())
    assert born_in == first != second
    key = actor.show.remote(tmp_path, oracle)
    with nothing_saved(cluster) as has_reached:
        until(has_reached)
        time.sleep(GRACE_S)
        assert not (tmp_path / "seen").exists()
    assert get(key) == (tmp_path / "seen").read_bytes()


@remote(num_cpus=0)
def mend(folder, oracle):
    get(oracle.draw.remote())
    await_freeze()
    ctypes.CDLL(None).usleep(int(GRACE_S * 1e6))
    by_unrecorded(folder, None, None)(b"mended")


def test_an_act_waits_for_nothing_that_came_after_all_that_its_worker_knows(cluster, tmp_path):
    """It may be what lets the log be saved, as when it frees a full disk."""
    at_home = on_node(here(), soft=True)
    done = mend.options(**at_home).remote(tmp_path, Oracle.options(**at_home).remote())
    with upwell.batch(), nothing_saved(cluster):
        upwell.put("unsaved")
        until((tmp_path / "seen").exists)
    get(done)


@remote(num_cpus=0)
def pour(count):
    await_freeze()
    for _ in range(count):
        upwell.put(bytes(4 << 20))
    reach()


@pytest.mark.parametrize("count", [2, 16])
def test_a_task_gets_only_so_far_ahead_of_the_copying_of_its_values(cluster, count):
    done = pour.options(**on_node(here(), soft=True)).remote(count)
    with nothing_saved(cluster) as has_reached:
        until(has_reached) if count == 2 else time.sleep(2 * GRACE_S)
        assert has_reached() == (count == 2)
    get(done)


SCRIPT = f"""
import ctypes, resource, upwell
PR_SET_NAME = {PR_SET_NAME}
{inspect.getsource(await_freeze)}
{inspect.getsource(reach)}
upwell.init()
upwell.get(upwell.put(None))
await_freeze()
key = upwell.get(upwell.put({MARK}))
reach()
print(key, flush=True)
"""


def test_a_submitted_script_runs_ahead_and_its_print_waits(cluster, tmp_path):
    (tmp_path / "job.py").write_text(SCRIPT)
    words = [sys.executable, "-m", "upwell", "submit", "--wait", "--address", cluster.address, tmp_path / "job.py"]
    with (tmp_path / "seen").open("wb") as output:
        job = subprocess.Popen(words, stdout=output)
    with nothing_saved(cluster) as has_reached:
        until(has_reached)
        time.sleep(GRACE_S)
        assert MARK not in (tmp_path / "seen").read_bytes()
    assert job.wait() == 0
    assert MARK in (tmp_path / "seen").read_bytes()
