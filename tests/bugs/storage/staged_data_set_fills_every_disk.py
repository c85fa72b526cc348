# Bug F1501: fixed.
"""With no fault, a task copies 300 MB to its scratch disk, file by file, and returns 16 MB. The nodes' disks have 400
MB. What it had copied took the room for its result. The control copies one file."""

from tools.spot_machines import *


@ray.remote
def train(shards):
    for shard in shards:
        shutil.copy(shard, f"{DIR}/scratch")
        os.remove(f"{DIR}/scratch")
    return np.ones(2_000_000)


def main():
    machines = [Machine(number).small_disk(400) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    shards = [f"{DIR}/shard{i}" for i in range(1 if CONTROL else 30)]
    for shard in shards:
        Path(shard).write_bytes(os.urandom(10 * MB))
    return differs(attempt(lambda: get(train.remote(shards), 60).sum(), 60), 2_000_000)


run(main)
