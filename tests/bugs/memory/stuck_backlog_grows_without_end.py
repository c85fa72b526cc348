# Bug U7: fixed.
# It needs spare cores.
# It takes a minute or so.
"""Tasks submit small jobs, which wait for a model that is still loading. They are slowed, but go on until the node has
no memory left. Right: they wait before that and then take no more, other work goes on meanwhile, and every job is
done in the end."""

from tools.hosts import *

MEMORY_MB, PRODUCERS, JOBS = 200, 4, 50_000


@ray.remote(num_cpus=0)
def load_model():
    wait_until(lambda: os.path.exists(f"{DIR}/loaded"), 200)


@ray.remote(deterministic=True)
def score(model, sample):
    return len(sample)


@ray.remote(num_cpus=0)
def produce(model):
    with ray.batch():
        refs = [score.remote(model[0], bytes(900)) for _ in range(JOBS // 100 if CONTROL else JOBS)]
    return sum(ray.get(refs)) // len(refs)


def node_mb():
    return max(it.memory_info().rss for it in psutil.process_iter()) >> 20  # The node is the largest.


def has_stopped_growing():
    before_mb = node_mb()
    time.sleep(2)
    return node_mb() <= before_mb + 1


def main():
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model = load_model.remote()
    producers = [produce.remote([model]) for _ in range(PRODUCERS)]
    ray.wait(producers, timeout=5)
    with ray.batch():
        others = [score.remote(None, b"x") for _ in range(5_000)]
    done = sum(get(others))
    has_stopped = wait_until(has_stopped_growing, 60)
    stopped_mb = node_mb()
    time.sleep(5)
    print(f"the node had {stopped_mb} MB, and has {(used_mb := node_mb())}")
    is_bounded = has_stopped and used_mb <= stopped_mb + 5 and used_mb < MEMORY_MB
    Path(DIR, "loaded").touch()
    return differs((is_bounded, done, get(producers, 100)), (True, 5_000, [900] * PRODUCERS))


run(main)
