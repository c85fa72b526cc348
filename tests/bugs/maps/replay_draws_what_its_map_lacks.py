# Bug F4651: fixed.
"""A task that has read something under `unrecorded` enters native draws in a map, and its node dies. Its replay went
ahead of its output snapshot, drew again, and left out the stores of the past. So it returned draws that the map lacked.
Right: the map has the draws that the task returns."""

import ctypes
import mmap

from harness import *
from tools.pauses import *


@ray.remote
def enter(path, pause):
    with open(path, "r+b") as file:
        book = mmap.mmap(file.fileno(), 0)
    libc, draws = ctypes.CDLL(None), []
    for step in range(3):
        if step == 2:
            pause()
        libc.getrandom(draw := ctypes.create_string_buffer(8), 8, 0)
        book[8 * step : 8 * step + 8] = draw.raw
        draws.append(ray.get(ray.put(draw.raw.hex())))
    time.sleep(0.5)
    return draws


def main():
    start()
    (path := folder("maps") / "book").write_bytes(bytes(24))
    done = enter.remote(path, pause := Pause(DIR))
    pause.wait()
    time.sleep(0.5)
    pause.kill_worker()
    draws, book = get(done, 100), path.read_bytes()
    return differs("the entries", [book[at : at + 8].hex() for at in range(0, 24, 8)], draws)


run(main)
