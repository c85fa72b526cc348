# Bug U7: fixed.
"""A driver queues small tasks behind one that waits for what it will do next. They take a fraction of the node's
memory, but are more than a count allows for, so its `remote()` waits for ever. Every task should be done."""

import threading

from tools.hosts import *

MEMORY_MB, TASKS = 200, 1_000 if CONTROL else 70_000


@ray.remote(num_cpus=0)
def load_model():
    wait_until(lambda: os.path.exists(f"{DIR}/weights"), 200)


@ray.remote(deterministic=True)
def score(model):
    return 1


def main():
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model, refs = load_model.remote(), []

    def produce():
        with ray.batch():
            refs.extend(score.remote(model) for _ in range(TASKS))
        Path(DIR, "weights").touch()

    (producer := threading.Thread(target=produce, daemon=True)).start()
    producer.join(30)
    return differs(len(refs), TASKS) or differs(sum(get(refs, 100)), TASKS)


run(main)
