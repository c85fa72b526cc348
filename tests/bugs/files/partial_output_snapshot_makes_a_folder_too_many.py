# Bug F1906: fixed.
"""A task has a POSIX timer, which no snapshot holds. Its native code makes a folder with a random name, and its worker
is killed. A replay was tried first, and silently made a second. Right: only the one that it returns."""

import ctypes

from tools.submitting import *


@ray.remote
def make(folder):
    libc = ctypes.CDLL(None)
    libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(ctypes.c_void_p()))
    libc.getentropy(key := ctypes.create_string_buffer(6), 6)
    libc.mkdir(f"{folder}/{key.raw.hex()}".encode(), 0o700)
    while libc.access(f"{folder}.killed".encode(), os.F_OK):
        time.sleep(0.05)
    return key.raw.hex()


def main():
    start()
    os.mkdir(folder := f"{DIR}/out")
    name = make.remote(folder)
    until(lambda: os.listdir(folder))
    kill_workers()
    Path(f"{folder}.killed").touch()
    return differs([get(name)], os.listdir(folder))


run(main)
