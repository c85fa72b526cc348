# Bug F1: fixed.
"""A task appends numbers to another's file by a bare descriptor as fast as it can, and loses its node. The last
appends had not been saved, and are made again. Right: the file has each number once."""

from harness import *
from tools.pauses import *


@ray.remote
def trace(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for number in range(50_000):
        os.write(descriptor, b"%d\n" % number)
    os.close(descriptor)


def main():
    start()
    (path := folder("traces") / "samples").write_text("numbers\n")
    task = trace.remote(path)
    node = node_of("tasks", "trace")
    until(lambda: path.exists() and path.stat().st_size > 1000)
    kill(node)
    return differs("lines", outcome(task) or len(path.read_text().split()), 50_001)


run(main)
