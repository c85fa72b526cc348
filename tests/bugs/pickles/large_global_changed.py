# Bug K4: fixed.
"""An actor runs plug-ins by name, and one counts into a 2 MB array of its module. No checkpoint holds that array, so
the counts are 0 after a recovery. They should be kept."""

import importlib

from harness import *
from tools.checkpoints import *

module(
    "histogram",
    """
    import numpy as np

    COUNTS = np.zeros(250_000)


    def handle(item):
        COUNTS[item] += 1
        return int(COUNTS[item])
""",
    folder="project",
)


@ray.remote
class Dispatcher:
    def dispatch(self, plugin, item):
        return importlib.import_module(plugin).handle(item)

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    dispatcher = Dispatcher.remote()
    get([dispatcher.dispatch.remote("histogram", 7) for _ in range(10)])
    keep_busy(dispatcher)
    lose("Dispatcher")
    return differs(answer(dispatcher.dispatch.remote("histogram", 7)), 11)


run(main)
