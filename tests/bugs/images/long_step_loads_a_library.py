# Bug K931: fixed.
"""A task keeps loading libraries, and has run for over a second. No fault. The thread that reminds it of savepoints was
started under the session's lock, and waited for the loader's, whose holder waited for the session's. It should end."""

from harness import *
from tools.checkpoints import *


@ray.remote
def look_for_plugins(folder):
    import ctypes

    load, end = ctypes.PyDLL(None).dlopen, time.monotonic() + 4
    while time.monotonic() < end:
        load(os.fsencode(f"{folder}/plugin.so"), os.RTLD_NOW)
    return "done"


def main():
    start(1)
    return differs(answer([look_for_plugins.remote(DIR) for _ in range(2)], 60), ["done"] * 2)


run(main)
