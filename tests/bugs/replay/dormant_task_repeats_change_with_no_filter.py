# Bug W2: fixed.
"""Each task of a deep chain claims a name by `mknod`, and waits for the next. No fault, but the machine has room
for only four, and its kernel cannot show a task's system calls. One that was made dormant made its file again."""

import ctypes
import posix
import struct

from tools.outcomes import *

DEPTH = 30


@ray.remote
def descend(depth, folder):
    posix.mknod(f"{folder}/{depth}")  # As an extension module would.
    return ray.get(descend.remote(depth - 1, folder)) if depth > 1 else time.sleep(3)


def refuse_the_filter():
    """By seccomp: `prctl(PR_SET_SYSCALL_USER_DISPATCH)` gives `EINVAL`, as in an old kernel."""
    load, unless_equal, answer = 0x20, 0x15, 0x06
    steps = [(load, 0, 0, 0), (unless_equal, 0, 3, 157), (load, 0, 0, 16), (unless_equal, 0, 1, 59)]
    steps += [(answer, 0, 0, 0x50016), (answer, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0


def main():
    refuse_the_filter()
    os.environ["UPWELL_BLOCKED_TASKS"] = "100" if CONTROL else "4"
    ray.init(num_cpus=2)
    try:
        return differs(get(descend.remote(DEPTH, DIR)), None)
    except FileExistsError:
        return differs("FileExistsError", None)


run(main)
