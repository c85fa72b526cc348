# Bug R2600: fixed.
"""A task on a warm worker draws a key in native code, tells a ledger, leaves a marker and crashes. Each process that
went on from its last snapshot took one more before it crashed. That passed for progress, so it never went back to see
its marker. It should return the key that the ledger has."""

import ctypes

from harness import *


@ray.remote(num_cpus=0)
class Ledger:
    def swap(self, key):
        earlier, self.key = getattr(self, "key", None), key
        return earlier

    def nap(self):
        time.sleep(1)


@ray.remote
def work(ledger, marker, is_last=False):
    ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
    ray.get(ledger.swap.remote(key.raw))
    nap = ledger.nap.remote() if is_last else None
    if not os.path.exists(marker):
        os.mkdir(marker)
        ray.get(nap)  # Its last snapshot finds it here.
        os.kill(os.getpid(), signal.SIGKILL)
    return key.raw


def main():
    start(3, 1)
    ledger = Ledger.remote()
    here = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), False)
    task = work.options(scheduling_strategy=here, max_retries=20)
    for _ in range(4):  # Each leaves its deltas to the next.
        get(task.remote(ledger, DIR))
    key = get(task.remote(ledger, DIR if CONTROL else f"{DIR}/marker", True), 100)
    return differs(key, get(ledger.swap.remote(None)))


run(main)
