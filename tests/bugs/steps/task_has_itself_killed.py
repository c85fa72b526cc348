# Bug A2: fixed.
"""A task leaves a marker, and has a shell send it SIGKILL. That is taken for a kill from outside, so no retry is shown
the marker. It should get past its crash."""

from tools.crashes import *


@ray.remote
def flaky(marker):
    if not os.path.exists(marker) and not CONTROL:
        open(marker, "w").close()
        os.system("kill -9 $PPID")
    return "past it"


def main():
    start()
    return differs(outcome(flaky.remote(f"{DIR}/marker")), "past it")


run(main)
