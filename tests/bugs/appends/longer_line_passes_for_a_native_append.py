# Bug F2851: fixed.
"""A worker is killed once its native append is saved as begun, in its input log or in an output snapshot. Another
writer has appended a line with the same ending, and the recovery takes that for its own. Right: both lines."""

import ctypes

from harness import *
from tools.pauses import *


@ray.remote
def append(path, takes_output_snapshots):
    library = ctypes.CDLL(None)
    opened = os.open if takes_output_snapshots else library.open
    descriptor = opened(bytes(path), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    library.write(descriptor, b"1\n", 2)
    time.sleep(1)
    library.write(descriptor, b"20\n", 3)
    library.close(descriptor)


def lines(node, takes_output_snapshots):
    done = append.remote(path := folder(f"logs{takes_output_snapshots}") / "log", takes_output_snapshots)
    assert until(lambda: path.exists() and path.read_text())
    has_it = [it for it in node.children(recursive=True) if str(path) in [file.path for file in it.open_files()]]
    worker = min(has_it, key=lambda it: it.pid)
    time.sleep(0.5)
    node.suspend()  # So the worker waits for its save, and never hears of it.
    time.sleep(1.5)
    worker.suspend()
    node.resume()
    time.sleep(1)
    with path.open("a") as log:
        log.write("120\n")
    worker.resume() if CONTROL else worker.kill()
    get(done)
    return path.read_text().split(), [it for it in os.listxattr(path) if "begun" in it]


def main():
    start(1)
    node = psutil.Process(*sys.modules["harness"]._pids.values())
    return differs("lines", [lines(node, False), lines(node, True)], [(["1", "120", "20"], [])] * 2)


run(main)
