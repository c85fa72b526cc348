# Bug F480: fixed.
"""A task draws a name, has C make a folder of that name, and loses its node before it has made any call. Its replay
draws another, and makes a second folder. Right: there is one."""

from harness import *
from tools.pauses import *

import ctypes
import secrets

pause = Pause(DIR)


@ray.remote
def begin_run(runs):
    ctypes.CDLL(None).mkdir(bytes(runs / secrets.token_hex(4)), 0o700)
    pause()


def main():
    start()
    task = begin_run.remote(runs := folder("runs"))
    pause.kill_node()
    return differs("folders", outcome(task) or len(os.listdir(runs)), 1)


run(main)
