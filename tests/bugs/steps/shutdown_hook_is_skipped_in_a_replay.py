# Bug G13: fixed.
"""An actor writes out its results in `__ray_shutdown__`. Its node dies, and the last handle is dropped while its
calls are being run again. The hook never runs. The file should have every acknowledged result."""

from tools.placement import *


@ray.remote
class Writer:
    def __init__(self, path):
        self.path, self.rows = path, []

    def add(self, row):
        sum(range(8_000_000))
        self.rows.append(row)

    def __ray_shutdown__(self):
        with open(self.path, "w") as file:
            json.dump(self.rows, file)


def main():
    start(4)
    node, path = another_node(), os.path.join(DIR, "rows.json")
    writer = Writer.options(scheduling_strategy=on(node)).remote(path)
    get([writer.add.remote(row) for row in range(10)])
    kill(node)
    time.sleep(0.4)
    del writer
    until(lambda: os.path.exists(path) and os.path.getsize(path), 15)
    return differs(outcome(lambda: json.load(open(path))), list(range(10)))


run(main)
