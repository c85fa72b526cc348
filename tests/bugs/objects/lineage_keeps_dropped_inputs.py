# Bug M1204: fixed.
# It takes gigabytes of disk.
"""D25, D52. No fault. A loop puts a batch of 20 MB, has a deterministic task make a summary of 40 kB, keeps that, and
drops the batch. The program never holds more than 25 MB. But no batch is ever freed, so disks of 600 MB fill, and `put`
raises OutOfDiskError from then on. Right: dropping a batch makes room, and all 60 are summed up. The control leaves out
`deterministic=True`."""

from tools.spot_machines import *


@ray.remote(deterministic=not CONTROL)
def mean_frame(batch):
    return batch.mean(axis=0)


def main():
    machines = [Machine(number).small_disk(600) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    summaries, refusals = [], 0
    while len(summaries) < 60 and refusals < 4:
        try:
            summaries.append(mean_frame.remote(ray.put(np.full((500, 5000), float(len(summaries))))))
            assert get(summaries[-1])[0] == len(summaries) - 1
        except ray.exceptions.OutOfDiskError as error:
            print(error)
            refusals += 1
            time.sleep(3)
    print(f"{len(summaries)} summaries of 40 kB, expected 60. The first disk holds {disk_mb(machines[0])} MB")
    return len(summaries) < 60


run(main)
