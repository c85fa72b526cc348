# Bug F1535: fixed.
"""A task is killed during the snapshot ahead of its first native write. The log already said that it had made that
write, so its replay failed. Right: it counts once."""

import contextlib
import ctypes

from harness import *
from tools.pauses import *


@ray.remote
def count(path):
    ballast = np.random.default_rng(0).bytes(50 << 20)
    with open(path, "r+b", buffering=0) as file:
        number = file.read(1)[0] + 1
        return ctypes.CDLL(None).pwrite(file.fileno(), bytes([number]), 1, 0) and bool(ballast) and number


def takes_snapshots(process):
    with contextlib.suppress(OSError):
        return any(it.read_text() == "upwell-cuts\n" for it in Path(f"/proc/{process.pid}/task").glob("*/comm"))


def main():
    start()
    (path := folder("counts") / "count").write_bytes(b"\0")
    done = count.remote(path)
    worker = until(lambda: next(filter(takes_snapshots, psutil.process_iter()), None))
    CONTROL or worker.kill()
    return differs("counts", [outcome(done), *path.read_bytes()], [1, 1])


run(main)
