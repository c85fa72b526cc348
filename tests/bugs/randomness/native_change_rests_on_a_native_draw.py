# Bug F480: fixed.
"""A task has C draw a name and make a folder of that name, and loses its node before any call. Its replay
draws another, and makes a second folder. Right: there is one."""

from harness import *
from tools.pauses import *

import ctypes

pause = Pause(DIR)


@ray.remote
def begin_run(runs):
    (libc := ctypes.CDLL(None)).getentropy(name := ctypes.create_string_buffer(4), 4)
    libc.mkdir(bytes(runs / name.raw.hex()), 0o700)
    pause()


def main():
    start()
    task = begin_run.remote(runs := folder("runs"))
    pause.kill_node()
    return differs("folders", outcome(task) or len(os.listdir(runs)), 1)


run(main)
