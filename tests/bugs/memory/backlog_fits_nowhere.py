# Bug U7: fixed.
# It takes a minute or so.
"""A driver and a task queue calls behind one that waits for what the driver will do next, on a node that has no disk
for them. Once its memory is full, both wait for ever. They should get an error, and the rest be answered."""

import contextlib
import resource

from tools.hosts import *

MEMORY_MB, CALLS = 60, 100 if CONTROL else 10**9


@ray.remote
class Model:
    def load(self):
        with ray.unrecorded(saves=False):
            wait_until(lambda: os.path.exists(f"{DIR}/weights"), 250)

    def score(self):
        return 1


@ray.remote
def produce(model):
    with ray.batch():
        for _ in range(CALLS):
            model.score.remote()


def main():
    # So that the node cannot map its swap file.
    resource.setrlimit(resource.RLIMIT_AS, (1 << 40, 1 << 40))
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model, refs = Model.remote(), []
    model.load.remote()
    producer = produce.remote(model)
    with contextlib.suppress(ray.exceptions.OutOfDiskError):
        refs.extend(model.score.remote() for _ in range(min(CALLS, 200_000)))
    ray.wait([producer], timeout=100)
    Path(DIR, "weights").touch()
    outcomes = set()
    for ref in refs[::100]:
        try:
            outcomes.add(get(ref))
        except ray.exceptions.OutOfDiskError:
            pass
    try:
        get(producer)
    except ray.exceptions.OutOfDiskError:
        return differs(outcomes, {1})
    return not CONTROL


run(main)
