# Bug F4304: fixed.
"""An actor's threads append lines to one open file, with no lock, and its worker is killed. Some lines are doubled, and
others lost. Right: the file has each once."""

import collections

from harness import *
from tools.pauses import *


@ray.remote(max_concurrency=4)
class Log:
    def __init__(self, path, how):
        self.how = how
        self.file = open(path, "a", 1) if how == "lines" else open(path, "ab", 0 if how == "raw" else -1)
        self.descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)

    def add(self, line):
        if self.how == "descriptor":
            os.write(self.descriptor, line.encode())
        else:
            self.file.write(line if self.how == "lines" else line.encode())
            self.file.flush()

    def pid(self):
        return os.getpid()


def surplus_and_lost(how):
    log, lines = Log.remote(path := Path(new_scratch(), "log"), how), [f"{number:03}\n" for number in range(60)]
    pid, added = get(log.pid.remote()), [log.add.remote(line) for line in lines]
    ray.wait(added, num_returns=20)
    CONTROL or os.kill(pid, signal.SIGKILL)
    get(added)
    found, wanted = collections.Counter(path.read_text().splitlines(keepends=True)), collections.Counter(lines)
    return (found - wanted).total(), (wanted - found).total()


def main():
    start()
    ways = ["descriptor", "raw", "lines", "buffer"] * 3
    return differs("lines", list(map(surplus_and_lost, ways)), [(0, 0)] * len(ways))


run(main)
