# Bug K21: fixed.
"""An actor limits its own resources, and comes back from an image with the machine's limits."""

import resource

from harness import *
from tools.checkpoints import *


@ray.remote
class Limited:
    def __init__(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, (777, 888))

    def limit(self):
        return resource.getrlimit(resource.RLIMIT_NOFILE)


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.1"
    start()
    limited = Limited.remote()
    get(limited.limit.remote())
    assert until(lambda: row_of("Limited")["restores_from"] == "snapshot")
    lose("Limited")
    return differs(answer(limited.limit.remote()), (777, 888))


run(main)
