# Bug F6: fixed.
"""A task with no retries has a command that stores to a map. The script keeps shortening the rest of that file, and
then all processes stand still for three seconds. Either killed the worker. Right: the command counts to the end."""

import contextlib

from harness import *
from tools.pauses import *

PROGRAM = """
import mmap, sys, time
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 4096) as memory:
    while not memory[1]:
        memory[0] = 1
        time.sleep(0.01)
"""


@ray.remote(max_retries=0)
def store(path):
    subprocess.run([sys.executable, "-c", PROGRAM, path], check=True)


def main():
    start()
    grid = np.memmap(path := folder("map") / "grid", mode="w+", shape=4096)
    result = store.remote(path)
    for _ in range(1000):
        for size_bytes in 1 << 25, 4096:
            os.truncate(path, size_bytes)
            time.sleep(0.002)
    assert until(lambda: grid[0] or ray.wait([result], timeout=0)[0], 90)
    others = [it for it in psutil.Process(1).children(recursive=True) if it.pid != os.getpid()]
    for number, rest_s in (signal.SIGSTOP, 3), (signal.SIGCONT, 0):
        for process in others:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)
        time.sleep(rest_s)
    grid[1] = 1
    return differs("result", outcome(result, 90), None)


run(main)
