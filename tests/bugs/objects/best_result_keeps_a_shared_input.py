# Bug M1204: fixed.
"""D52. Many deterministic tasks share a batch. The script keeps their last result alone, and drops the batch, whose
room was never freed. Right: that result is copied, and the batch goes."""

from tools.spot_machines import *


@ray.remote(deterministic=True)
def sample(batch, i):
    return batch[i * MB : (i + 1) * MB].copy()


def main():
    machines = [Machine(number).small_disk(400) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    batch = ray.put(np.ones(60 * MB, np.uint8))
    for i in range(60):
        get(best := sample.remote(batch, i))
    del batch
    is_freed = wait_until(lambda: disk_mb(machines[0]) < 50, 30)
    print(f"the disk holds {disk_mb(machines[0])} MB")
    return not is_freed or len(get(best)) != MB


run(main)
