# Bug U7: fixed.
"""A task's backlog grows so long that its later arguments become blobs. It crashes, and its re-run finds the backlog
long from the start. Right: the re-run is taken for the same, and each job runs once."""

from tools.hosts import *

JOBS = 10_000


@ray.remote(num_cpus=0)
def gate():
    wait_until(lambda: os.path.exists(f"{DIR}/open"), 120)


@ray.remote
def score(_, index, sample):
    with open(f"{DIR}/scored", "a") as file:
        file.write(f"{index}\n")
    return len(sample)


@ray.remote(num_cpus=0)
def produce(gates):
    refs = [score.remote(gates[0], index, bytes(30_000)) for index in range(JOBS)]
    with ray.unrecorded():
        if not os.path.exists(f"{DIR}/crashed"):
            open(f"{DIR}/crashed", "w").close()
            os._exit(1)
        open(f"{DIR}/open", "w").close()
    return sum(ray.get(refs))


def main():
    ray.init(num_cpus=2)
    total = ray.get(produce.remote([gate.remote()]), timeout=150)
    with open(f"{DIR}/scored") as file:
        runs = len(file.readlines())
    print(f"got {total} from {runs} runs, expected {30_000 * JOBS} from {JOBS}")
    return (total, runs) != (30_000 * JOBS, JOBS)


run(main)
