# Bug C7: fixed.
"""An actor sends a log a line that is still being computed, and "close" from its `__ray_shutdown__`. No fault.
"close" takes effect first. One caller's calls should take effect in the order made."""

from tools.outcomes import *


@ray.remote
class Log:
    def __init__(self):
        self.lines = []

    def add(self, line):
        self.lines.append(line)

    def read(self):
        return self.lines


@ray.remote
def summarise():
    time.sleep(3)
    return "summary"


@ray.remote
class Writer:
    def __init__(self, log):
        self.log = log

    def write(self):
        self.log.add.remote(summarise.remote())

    def close(self):
        self.log.add.remote("close")

    def __ray_shutdown__(self):
        if not CONTROL:
            self.close()


def main():
    start(3, 2)
    log = Log.remote()
    writer = Writer.remote(log)
    get(writer.write.remote())
    if CONTROL:
        get(writer.close.remote())
    del writer
    deadline = time.time() + 20
    while len(lines := get(log.read.remote())) < 2 and time.time() < deadline:
        time.sleep(0.2)
    return differs(lines, ["summary", "close"])


run(main)
