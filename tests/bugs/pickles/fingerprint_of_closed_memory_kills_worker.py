# Bug R2009: fixed.
"""A task keeps an array over shared memory in a global, and closes the memory as it ends. The next one assigns the
global before it reads it. But the worker reads the old array first, for its fingerprint, and dies of SIGSEGV."""

from tools.shared_folder import *
from multiprocessing.shared_memory import SharedMemory

FRAMES = None


def total(name):
    global FRAMES
    memory = SharedMemory(name)
    FRAMES = np.ndarray(1 << 20, buffer=memory.buf)
    result = float(FRAMES.sum())
    if CONTROL:
        FRAMES = None
    memory.close()
    return result


def main():
    start(1, 1)
    memory, task = SharedMemory(create=True, size=8 << 20), ray.remote(max_retries=0)(total)
    got = [answer(task.remote(memory.name)) for _ in range(4)]
    expected = [total(memory.name) for _ in range(4)]
    memory.unlink()
    return differs(got, expected)


run(main)
