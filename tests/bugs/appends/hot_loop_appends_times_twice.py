# Bug F1: fixed.
# It needs spare cores.
"""Two tasks append numbers to one file by bare descriptors, as fast as they can, and some lines hold the time. One
loses its node, and its last appends are made again. Right: the file has each number once from each."""

from harness import *
from tools.pauses import *

LINES = 50_000


@ray.remote
def trace(path, name):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for number in range(LINES):
        os.write(descriptor, f"{name} {number} {number % 500 or time.time()}\n".encode())
    os.close(descriptor)


def main():
    start()
    (path := folder("traces") / "samples").touch()
    tasks = [trace.remote(path, "first")]
    node = node_of("tasks", "trace")
    tasks.append(trace.remote(path, "second"))
    until(lambda: path.stat().st_size > 1000)
    kill(node)
    get(tasks)
    lines = [line.split() for line in path.read_text().splitlines()]
    numbers = [[int(number) for whose, number, _ in lines if whose == name] for name in ("first", "second")]
    return differs("lines", list(map(len, numbers)), [LINES] * 2) or numbers != [list(range(LINES))] * 2


run(main)
