# Bug K7707: fixed.
"""WRONG, in silence, with no fault. An actor with `checkpoint="pickle_every_call"` reads lines by `next(file)` (or
`for`, or a `csv.reader`) from a file to which another process keeps appending. It stays far behind the writer.
Taking a pickle moves the LIVE file back, so the actor reads lines twice, and pieces of lines. Right: each line once.
The control stops the writer first.
"""

import itertools

from harness import *

WRITER = """
import itertools, os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for number in itertools.count():
    os.write(file, b"%08d\\n" % number)
    time.sleep(0.001 if number > 5000 else 0)
"""


@ray.remote(checkpoint="pickle_every_call")
class Reader:
    def __init__(self, path):
        self.file = open(path)

    def take(self):
        return next(self.file)


def main():
    start()
    writer = subprocess.Popen([sys.executable, "-c", WRITER, path := f"{DIR}/samples"])
    time.sleep(2)
    if CONTROL:
        writer.kill()
    reader = Reader.remote(path)
    lines = [get(reader.take.remote()) for _ in range(600)]
    jumps = [pair for pair in itertools.pairwise(lines) if pair[1] != f"{int(pair[0]) + 1:08}\n"]
    print(f"{len(jumps)} jumps in {len(lines)} lines")
    return differs(jumps[:5], [])


run(main)
