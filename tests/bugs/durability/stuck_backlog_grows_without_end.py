# Bug U7: fixed.
# It needs spare cores.
# It takes a minute or so.
"""Tasks submit small jobs, which wait for a model that is still loading. They are slowed, but go on until the node has
no memory left. Right: they wait before that and then take no more, other work goes on meanwhile, and every job is
done in the end."""

from _tools import *

MEMORY_MB, PRODUCERS, JOBS = 200, 4, 50_000
IDLE_SHARE = 0.03
"""Of a core."""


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


def work_s():
    """The node's own, and that of its workers, living or not."""
    return sum(sum(it.info["cpu_times"][:4]) for it in psutil.process_iter(["cpu_times"]) if it.info["cpu_times"])


def has_stopped_growing():
    before_mb, before_s = node_mb(), work_s()
    time.sleep(2)
    return work_s() - before_s < IDLE_SHARE * 2 and node_mb() <= before_mb + 1


def results_of(refs):
    """A node that swaps is as slow as its disk. It is waited for while it works, and for ten seconds if it does not."""
    before_s = work_s()
    while ray.wait(refs, num_returns=len(refs), timeout=10)[1]:
        assert (now_s := work_s()) - before_s >= IDLE_SHARE * 10, "nothing is being done"
        before_s = now_s
    return get(refs)


def as_they_come(refs):
    """Some must in each 40 s."""
    rest = refs
    while rest:
        ready, rest = ray.wait(rest, num_returns=len(rest), timeout=40)
        assert ready, "no other work goes on"
    return get(refs)


def main():
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model = load_model.remote()
    producers = [produce.remote([model]) for _ in range(PRODUCERS)]
    ray.wait(producers, timeout=5)
    with ray.batch():
        others = [score.remote(None, b"x") for _ in range(5_000)]
    done = sum(as_they_come(others))
    has_stopped = wait_until(has_stopped_growing, 60)
    stopped_mb = node_mb()
    time.sleep(5)
    print(f"the node had {stopped_mb} MB, and has {(used_mb := node_mb())}")
    is_bounded = has_stopped and used_mb <= stopped_mb + 5 and used_mb < MEMORY_MB
    Path(DIR, "loaded").touch()
    return differs((is_bounded, done, results_of(producers)), (True, 5_000, [900] * PRODUCERS))


run(main)
