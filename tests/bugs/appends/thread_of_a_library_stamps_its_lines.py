# Bug F123: fixed.
"""A library's thread adds the time to each row that an async actor's calls give it. The replay's rows differ, so they
are added again. Right: each is there once."""

from harness import *
from tools.pauses import *
from tools.writer_package import LIBRARY


@ray.remote
class Log:
    def __init__(self, packages, path):
        sys.path.append(str(packages))
        self.table = __import__("stamping").Table(path)

    async def add(self, row, pause=None):
        self.table.add(row, True)
        if pause:
            pause()


def main():
    start()
    stamping = LIBRARY.replace(".write(row)", '.write(b"%s %d\\n" % (row, __import__("time").time_ns()))')
    (packages := folder("site-packages")).joinpath("stamping.py").write_text(stamping)
    log = Log.remote(packages, path := folder("logs") / "rows")
    get(log.add.remote(b"a"))
    added = log.add.remote(b"b", pause := Pause(DIR))
    pause.kill_worker()
    get(added)
    return differs("rows", path.read_bytes().split()[::2], [b"a", b"b"])


run(main)
