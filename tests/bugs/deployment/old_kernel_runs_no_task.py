# Bug O4352: fixed.
"""The kernel has no `pidfd_open`. The node says that it is ready, and every task waits for ever. It should refuse to
start, and say why. A seccomp filter stands in for the kernel."""

import ctypes
import errno
import struct

from tools.commands import *


def refuse_pidfds():
    load, unless_equal, answer, pidfd_open = 0x20, 0x15, 0x06, 434
    steps = [(load, 0, 0, 0), (unless_equal, 0, 1, pidfd_open), (answer, 0, 0, 0x50000 | errno.ENOSYS)]
    steps.append((answer, 0, 0, 0x7FFF0000))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0


def main():
    refuse_pidfds()
    attempts = [command("up", "--dir", DIR, "--nodes", 1), command("node", "--listen", "127.0.0.1:0", timeout=20)]
    return differs([(status, "Linux 5.3" in said) for status, _, said in attempts], [(1, True)] * 2)


run(main)
