# Bug U7: fixed.
"""Tasks submit small jobs, which all wait for a model that is still loading. Each takes the node's memory, however
many there are. Once the node has a quarter of its machine's, they should take none."""

from tools.hosts import *

MEMORY_MB, PRODUCERS = 800, 8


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
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model, used_mb = load_model.remote(), []
    for jobs in 250_000, 0 if CONTROL else 67_108:
        ray.get([produce.remote([model], jobs) for _ in range(PRODUCERS)])
        sizes = [it.info["memory_info"] for it in psutil.process_iter(["memory_info"])]
        used_mb.append(max(it.rss - it.shared for it in sizes) >> 20)
    print(f"the node grew from {used_mb[0]} MB to {used_mb[1]}")
    return max(used_mb) > MEMORY_MB // 4 + 5


run(main)
