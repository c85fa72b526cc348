# Bug A2: fixed.
"""A task leaves a marker and ends its process by C's `_exit`, which tells nobody. That is taken for a kill,
so each retry is shown that there is no marker, and the task fails. It should get past its crash."""

import ctypes

from tools.crashes import *


@ray.remote
def flaky(marker):
    if not os.path.exists(marker) and not CONTROL:
        open(marker, "w").close()
        ctypes.CDLL(None)._exit(1)
    return "past it"


def main():
    start()
    try:
        return differs(get(flaky.remote(f"{DIR}/marker")), "past it")
    except ray.exceptions.WorkerCrashedError as error:
        return differs(error, "past it")


run(main)
