# Bug K2: open.
# Symptom: "got GetTimeoutError, expected"
"""A plain counter has had more calls than its fallback keeps. Its node dies, and the machines that are left have no
AVX2. None can restore its image, so it waits for one that can. It should come back."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Counter:
    calls = 0

    def work(self, batch=b""):
        self.calls += 1
        return self.calls


def main():
    start()
    counter = Counter.remote()
    calls = outgrow_fallback(counter, "Counter")
    home = node_of("actors", "Counter")
    psutil.Process(harness._pids[home]).suspend()
    subprocess.run(hide_avx2(), shell=True, check=True)
    kill(home)
    return differs(answer(counter.work.remote(), 10), calls + 1)


run(main)
