# Bug M7105: fixed.
"""ERROR that ends a job, with no fault. A submitted script gets one gradient of 8 MB after another from tasks, adds
each to its weights, and drops it. So it holds 8 MB at a time. The node's disk has 2 GB. Seen: every value that it
has ever read is kept, and `OutOfDiskError` ends the job, with the advice to drop refs. On three nodes and a large
disk, an evolution strategy had 3 GB kept after 41 s, and each node had 1.4 GB of memory (one run). Right: it ends,
as it does under `upwell run`, or if the script itself computes or sleeps. The control uses `upwell run`.
"""

from tools.job_projects import *

TRAIN = """
    import time
    import numpy as np
    import ray

    @ray.remote
    def gradient(seed):
        time.sleep(0.02)
        return np.random.default_rng(seed).random(1_000_000)

    weights = np.zeros(1_000_000)
    for generation in range(400):
        weights += ray.get(gradient.remote(generation))
    print("done")
"""


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "none", DIR], check=True)  # In this case's own namespace.
    try:
        begin(1, 2, "--copies", 1, train=TRAIN)
        status, text = (
            command("run", "train.py", timeout=200) if CONTROL else command("submit", "--wait", "train.py", timeout=200)
        )
        assert status == 0 or "OutOfDiskError" in text
        return status != 0
    finally:
        subprocess.run(["umount", "-l", DIR])


run(main)
