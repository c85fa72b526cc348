# Bug U7: open, now and then.
# Symptom: "the node grew from"
"""Tasks submit small jobs, which all wait for a model that is still loading. At a backlog of 1 GiB they are slowed, but
each job still takes the node's memory. From there on it should take none."""

from _tools import *

JOBS = 2**30 // 2_000  # What counts as 1 GiB, with these arguments.
PRODUCERS = 8


@ray.remote(num_cpus=0)
def load_model():
    time.sleep(1000)


@ray.remote
def score(model, sample):
    return len(sample)


@ray.remote(num_cpus=0)
def produce(model, jobs):
    with ray.batch():
        for _ in range(jobs // PRODUCERS):
            score.remote(model[0], bytes(900))


def main():
    ray.init(num_cpus=2)
    model, used_mb = load_model.remote(), []
    for jobs in JOBS * 21 // 20, 0 if CONTROL else JOBS // 8:
        ray.get([produce.remote([model], jobs) for _ in range(PRODUCERS)])
        used_mb.append(max(it.info["memory_info"].rss for it in psutil.process_iter(["memory_info"])) >> 20)
    print(f"the node grew from {used_mb[0]} MB to {used_mb[1]}")
    return used_mb[1] > used_mb[0] + 5


run(main)
