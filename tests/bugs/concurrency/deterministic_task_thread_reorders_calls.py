# Bug C7: fixed.
"""A `deterministic=True` task calls an actor, then calls it from a helper thread that it joins, and then again
itself. No fault. The calls take effect out of order. They should be in the order made, as they are without the
declaration."""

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
def header():
    time.sleep(1)
    return "open"


@ray.remote(deterministic=not CONTROL)
def write(log):
    log.add.remote(header.remote())
    helper = threading.Thread(target=lambda: log.add.remote("write"))
    helper.start()
    helper.join()
    ray.get(log.add.remote("close"))


def main():
    start(3, 2)
    log = Log.remote()
    get(write.remote(log))
    return differs(get(log.read.remote()), ["open", "write", "close"])


run(main)
