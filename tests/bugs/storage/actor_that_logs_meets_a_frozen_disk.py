# Bug M7300: fixed.
"""An actor appends a line in each call, to a data disk that is then frozen. Its reply had overtaken the line, so its
whole node waited, with no warning. Right: other actors there answer and append to other disks, the driver is told, and
the reply comes only with its line."""

from tools.small_disks import *

Affinity = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy


@ray.remote
class Logger:
    def __init__(self, path):
        self.log = open(path, "a", buffering=1)

    def add(self, line):
        print(line, file=self.log)
        return line


def main():
    paths = f"{ext4_disk('logs')}/train.log", f"{ext4_disk('others')}/train.log"
    start(3, 4)
    there = Logger.options(scheduling_strategy=Affinity(ray.nodes()[1]["NodeID"], soft=True))
    stuck, other = (there.remote(path) for path in paths)
    get([actor.add.remote(number) for actor in (stuck, other) for number in range(5)])
    with frozen(os.path.dirname(paths[0])):
        late = stuck.add.remote("late")
        time.sleep(1)
        answers = attempt(lambda: [ray.get(other.add.remote(number)) for number in range(5)], 8)
        is_told = until(lambda: any("has not answered" in it.read_text() for it in Path(DIR).rglob("*.log")))
        is_early = bool(ray.wait([late], timeout=2)[0])
    get(late)
    last = open(paths[0]).read().splitlines()[-1]
    return differs((answers, bool(is_told), is_early, last), ([0, 1, 2, 3, 4], True, False, "late"))


run(main)
