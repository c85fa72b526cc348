# Bug U7: fixed.
"""As `backlog_waits_for_its_producer.py`, with a third of the calls, which is just about the node's limit. In some
runs its `remote()` waits for ever. Every call should be answered."""

import threading

from tools.hosts import *

MEMORY_MB, CALLS = 40, 1_000 if CONTROL else 20_000


@ray.remote
class Model:
    def load(self):
        with ray.unrecorded():
            wait_until(lambda: os.path.exists(f"{DIR}/weights"), 200)

    def score(self):
        return 1


def main():
    Path(DIR, "meminfo").write_text(f"MemTotal: {MEMORY_MB << 10} kB\nMemAvailable: {MEMORY_MB << 10} kB\n")
    sh(f"mount --bind {DIR}/meminfo /proc/meminfo && mount -t tmpfs none /sys/fs/cgroup")
    ray.init(num_cpus=2)
    model, refs = Model.remote(), []
    model.load.remote()

    def produce():
        with ray.batch():
            refs.extend(model.score.remote() for _ in range(CALLS))
        Path(DIR, "weights").touch()

    (producer := threading.Thread(target=produce, daemon=True)).start()
    producer.join(8)
    return differs(len(refs), CALLS) or differs(sum(get(refs)), CALLS)


run(main)
