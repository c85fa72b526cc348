"""Where the kernel has no dispatch, the node traces its workers. With no net, the hooks in the C library are left."""

import ctypes
import os
import subprocess
import threading
import time

import pytest

import upwell
from benchmarks.net_cost import refuse_dispatch
from support import PATIENCE_S, until
from upwell._native import Noise

NOTICE = "cannot watch their workers' system calls, since UPWELL_NET is off"


@upwell.remote
class Drawer:
    def __init__(self):
        self.draws = []

    def draw(self):
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        self.draws.append(drawn.raw)
        return Noise.has_net(), self.draws


def test_status_says_so_and_a_draw_is_still_noticed(own_cluster):
    command = own_cluster.command_line("up", "--nodes", 3, "--cpus", 1)
    subprocess.run(
        command, env=os.environ | {"UPWELL_NET": "off"}, check=True, stdout=subprocess.DEVNULL, timeout=PATIENCE_S
    )
    assert NOTICE in own_cluster.command("status") and all(node["no_net"] for node in own_cluster.nodes())
    upwell.init(own_cluster.status()["address"])
    has_net, first = upwell.get((drawer := Drawer.remote()).draw.remote())
    upwell.kill(drawer, no_restart=False)
    assert not has_net and upwell.get(drawer.draw.remote(), timeout=PATIENCE_S)[1][:1] == first


def test_status_says_nothing_of_it_elsewhere(shared_cluster):
    assert NOTICE not in shared_cluster.command("status") and not any(it["no_net"] for it in shared_cluster.nodes())


@upwell.remote
class Native:
    def __init__(self, library):
        self.native, self.seen, self.waits = ctypes.CDLL(library), [], []

    def use(self, function):
        self.seen.append(getattr(self.native, function)())
        return self.seen

    def begin_wait(self):
        libc, events = ctypes.CDLL(None), ctypes.create_string_buffer(16)

        def wait():
            began = time.monotonic()
            self.waits.append((libc.epoll_wait(libc.epoll_create1(0), events, 1, 2000), time.monotonic() - began > 1.9))

        threading.Thread(target=wait).start()

    def tell(self):
        return self.waits

    def wait_beside_a_child(self):
        libc, child = ctypes.CDLL(None), subprocess.Popen(["sleep", "0.2"])
        return libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 1000), child.wait()


@pytest.fixture
def traced(own_cluster):
    command = own_cluster.command_line("up", "--nodes", 3, "--cpus", 1)
    subprocess.run(command, preexec_fn=refuse_dispatch, check=True, stdout=subprocess.DEVNULL, timeout=PATIENCE_S)
    assert not any(node["no_net"] for node in own_cluster.nodes())
    upwell.init(own_cluster.status()["address"])


@pytest.mark.parametrize("function", ["mix_all_clocks", "draw_in_thread"])
def test_a_traced_actor_keeps_what_native_code_has_read(traced, library, function):
    first = upwell.get((actor := Native.remote(library)).use.remote(function))
    upwell.kill(actor, no_restart=False)
    second = upwell.get(actor.use.remote(function))
    upwell.kill(actor, no_restart=False)
    assert second[:1] == first and upwell.get(actor.use.remote(function))[:2] == second


def test_no_wait_of_a_traced_actor_is_cut_short(traced, library):
    assert upwell.get(Native.remote(library).wait_beside_a_child.remote()) == (0, 0)
    (actor := Native.options(max_concurrency=2).remote(library)).begin_wait.remote()
    assert until(lambda: upwell.get(actor.tell.remote())) == [(0, True)]
