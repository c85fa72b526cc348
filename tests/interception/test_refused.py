"""Where the kernel refuses interception, the hooks in the C library are left, and the operator is told."""

import ctypes
import struct
import subprocess

import upwell
from support import PATIENCE_S
from upwell._native import Nondeterminism

NOTICE = "cannot watch their workers' system calls, since the kernel refuses"


def refuse_dispatch() -> None:
    """By seccomp, for this process and its children: the `prctl` gives `EINVAL`, as in an old kernel."""
    load, unless_equal, answer = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), (unless_equal, 0, 3, 157), (load, 0, 0, 16), (unless_equal, 0, 1, 59)]
    steps += [(answer, 0, 0, 0x50016), (answer, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0


@upwell.remote
class Drawer:
    def __init__(self):
        self.draws = []

    def draw(self):
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        self.draws.append(drawn.raw)
        return Nondeterminism.has_interception(), self.draws


def test_status_says_so_and_a_draw_is_still_noticed(own_cluster):
    command = own_cluster.command_line("up", "--nodes", 3, "--cpus", 1)
    subprocess.run(command, preexec_fn=refuse_dispatch, check=True, stdout=subprocess.DEVNULL, timeout=PATIENCE_S)
    assert NOTICE in own_cluster.command("status") and all(node["no_net"] for node in own_cluster.nodes())
    upwell.init(own_cluster.status()["address"])
    has_interception, first = upwell.get((drawer := Drawer.remote()).draw.remote())
    upwell.kill(drawer, no_restart=False)
    assert not has_interception and upwell.get(drawer.draw.remote(), timeout=PATIENCE_S)[1][:1] == first


def test_status_says_nothing_of_it_elsewhere(shared_cluster):
    assert NOTICE not in shared_cluster.command("status") and not any(it["no_net"] for it in shared_cluster.nodes())
