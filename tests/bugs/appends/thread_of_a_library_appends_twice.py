# Bug F123: fixed.
"""An actor's calls each have a library's thread add a row to a file, as Zarr and loguru do. Its replay added them all
again. Right: each is there once."""

from harness import *
from tools.pauses import *
from tools.writer_package import LIBRARY


@ray.remote
class Log:
    def __init__(self, packages, path):
        sys.path.append(str(packages))
        self.table = __import__("tables").Table(path)

    def add(self, row, is_kept):
        self.table.add(row, is_kept)

    def stop(self, pause):
        pause()


def main():
    start()
    (packages := folder("site-packages")).joinpath("tables.py").write_text(LIBRARY)
    log = Log.remote(packages, path := folder("logs") / "rows")
    for row, is_kept in (b"a", True), (b"b", False):
        get(log.add.remote(row, is_kept))
        stopped = log.stop.remote(pause := Pause(folder(row.decode())))
        pause.kill_worker()
        get(stopped)
    return differs("rows", outcome(log.add.remote(b"c", True)) or path.read_bytes(), b"abc")


run(main)
