# Bug S7200: fixed.
"""LOST, with no fault, and silent. A logger is in a placement group, and a task's function has its handle. When the
script has ended, the group is removed and kills it, so its files stay empty and its hook never runs. In the control
the task gets the handle as an argument.
"""

import gzip

from harness import *

SCRIPT = """
import gzip, sys
import upwell as ray
from upwell.util.placement_group import placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy

address, path, *control = sys.argv[1:]
ray.init(address)

@ray.remote
class Logger:
    def __init__(self):
        self.archive = gzip.open(path, "wt")

    def add(self, line):
        self.archive.write(line)

    def __ray_shutdown__(self):
        self.add(", last")

group = placement_group([{"CPU": 1}])
logger = Logger.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote()
by_argument = ray.remote(lambda logger: ray.get(logger.add.remote("first")))
by_global = ray.remote(lambda: ray.get(logger.add.remote("first")))
ray.get(by_argument.remote(logger) if control else by_global.remote())
"""


def main():
    address, path = up(), os.path.join(new_scratch(), "log.gz")
    subprocess.run([sys.executable, "-c", SCRIPT, address, path, *["control"] * CONTROL], check=True)
    ray.init(address)
    assert until(lambda: ray.available_resources().get("CPU") == ray.cluster_resources()["CPU"], 60)
    time.sleep(2)
    with gzip.open(path, "rt") as archive:
        print(f"got {(got := archive.read())!r}")
    return got != "first, last"


run(main)
