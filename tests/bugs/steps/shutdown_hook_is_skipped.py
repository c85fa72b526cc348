# Bug G13: fixed.
"""An actor buffers rows, and writes them out in `__ray_shutdown__`. Its last handle is dropped while it waits for a
core, after its node's death. The hook never runs, and nothing is said. The actor should be recovered, and its
acknowledged rows written."""

from tools.placement import *


@ray.remote(num_cpus=1, resources={"disk": 1})
class Writer:
    def __init__(self, path):
        self.path, self.rows = path, []

    def add(self, row):
        self.rows.append(row)

    def __ray_shutdown__(self):
        with open(self.path, "w") as file:
            json.dump(self.rows, file)


@ray.remote(resources={"disk": 1})
def other_work():
    time.sleep(5)


def main():
    start(4, 2, "--resources", '{"disk": 1}')
    node, path = another_node(), os.path.join(DIR, "rows.json")
    writer = Writer.options(scheduling_strategy=on(node)).remote(path)
    get([writer.add.remote(row) for row in range(5)])
    work = [other_work.remote() for _ in range(3)]
    time.sleep(1)
    kill(node)
    time.sleep(1)
    del writer
    get(work)
    until(lambda: os.path.exists(path) and os.path.getsize(path), 15)
    return differs(outcome(lambda: json.load(open(path))), [0, 1, 2, 3, 4])


run(main)
