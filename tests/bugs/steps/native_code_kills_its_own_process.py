# Bug A2: fixed.
"""A task leaves a marker, and C code sends its process SIGKILL or SIGTERM. That was taken for a kill from outside, so
no retry was shown the marker."""

import ctypes

from tools.crashes import *


@ray.remote
def flaky(marker, function, number):
    if not os.path.exists(marker):
        open(marker, "w").close()
        libc = ctypes.CDLL(None)
        libc.kill(libc.getpid(), number) if function == "kill" else libc["raise"](number)
    return "past it"


def main():
    start()
    ways = ("kill", signal.SIGKILL), ("raise", signal.SIGTERM)
    return differs([outcome(flaky.remote(f"{DIR}/{way[0]}", *way)) for way in ways], ["past it"] * 2)


run(main)
