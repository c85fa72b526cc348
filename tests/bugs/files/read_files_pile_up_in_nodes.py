# Bug F8: fixed.
"""No fault. A task reads 600 files of 900 kB, and sends an actor one number for each. Every node keeps all those
bytes in its own memory, outside the object store. Right: the nodes grow by far less than was read. The control's
files are of 1.1 MB."""

from harness import *
from tools.pauses import *

import harness

pause = Pause(DIR)


@ray.remote
def measure(images, ledger):
    for path in sorted(images.iterdir()):
        ray.get(ledger.add.remote(len(path.read_bytes())))
    pause()


def memory_mb():
    """The most that one node has, apart from files and shared memory."""
    usages = [psutil.Process(pid).memory_info() for pid in harness._pids.values()]
    return max(usage.rss - usage.shared for usage in usages) // 10**6


def main():
    start(3, 2, "--store-bytes", 100_000_000)
    images = folder("images")
    for i in range(600):
        (images / f"{i}.jpg").write_bytes(os.urandom(1_100_000 if CONTROL else 900_000))
    before = peak = memory_mb()
    job = measure.remote(images, Ledger.remote())
    while not os.path.lexists(pause.reached) and not ray.wait([job], timeout=0.05)[0]:
        peak = max(peak, memory_mb())
    pause.end()
    error = outcome(job)
    print(error or f"a node grew by {peak - before} MB while a task read small files, expected under 250 MB")
    return error or peak - before >= 250


run(main)
