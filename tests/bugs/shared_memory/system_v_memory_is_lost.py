# Bug K1523: fixed.
"""An actor counts in a System V segment of its own, and its replies show a native draw. Its node dies. It came back
without the segment, and crashed. Right: the count goes on."""

from tools.shared_folder import *


@ray.remote
class Counter:
    def __init__(self):
        libc = ctypes.CDLL(None)
        libc.shmat.restype = ctypes.POINTER(ctypes.c_long)
        segment = libc.shmget(0, 4096, 0o600)
        self.count = libc.shmat(segment, None, 0)
        libc.shmctl(segment, 0, None)  # It goes with the process.

    def add(self):
        ctypes.CDLL(None).getentropy(noise := ctypes.create_string_buffer(8), 8)
        self.count[0] += 1
        return self.count[0], noise.raw


def main():
    _, doomed, _ = cluster()
    counter = on(doomed, Counter).remote()
    counts = [get(counter.add.remote())[0] for _ in range(4)]
    kill(doomed)
    last = answer(counter.add.remote())
    return differs([*counts, last if isinstance(last, str) else last[0]], [1, 2, 3, 4, 5])


run(main)
