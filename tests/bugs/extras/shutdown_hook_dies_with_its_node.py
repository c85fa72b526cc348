# Bug G13: open.
"""An actor buffers rows, and writes them out in `__ray_shutdown__`. Its node dies while that runs. The hook is not run
again, and nothing is said. The actor should be recovered, and its acknowledged rows written."""

from _tools import *


@ray.remote
class Writer:
    def __init__(self, folder):
        self.folder, self.rows = folder, []

    def add(self, row):
        self.rows.append(row)

    def __ray_shutdown__(self):
        with ray.unrecorded():
            (self.folder / "begun").touch()
            until((self.folder / "go").exists)
        (self.folder / "rows").write_text(json.dumps(self.rows))


def main():
    start(3, 2)
    node, folder = another_node(), Path(tempfile.mkdtemp(dir=DIR))
    writer = Writer.options(scheduling_strategy=on(node)).remote(folder)
    get([writer.add.remote(row) for row in range(5)])
    del writer
    assert until((folder / "begun").exists)
    time.sleep(1)
    kill(node)
    time.sleep(1)
    (folder / "go").touch()
    until(lambda: (folder / "rows").exists() and (folder / "rows").read_text(), 15)
    return differs(outcome((folder / "rows").read_text), "[0, 1, 2, 3, 4]")


run(main)
