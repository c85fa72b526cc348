# Bug M7098: fixed.
"""HANG, with no warning. One ordinary fault: a disk that only one task writes to stops answering. A task keeps a log
open on a data disk, and that disk hangs (here by `fsfreeze`, as during a volume's snapshot). All other work on that
node then waits for as long as the disk does, though it uses no file. The node's own disk is sound, and `upwell
status` calls it ready. So it is still given other nodes' tasks, and they hang too. Right: only that task waits, or
the node is given up. In 0.2.0 a worker made its own appends. The control does not freeze the disk.
"""

from tools.ext4_machines import *


@ray.remote
def trace():
    with open(f"{LOCAL}/trace", "a", buffering=1) as log:
        for step in range(1_000_000):
            print("step", step, file=log)
            time.sleep(0.01)


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@ray.remote
def nap():
    time.sleep(0.2)


def main():
    machines()
    counter, tracing = Counter.options(**on(2)).remote(), trace.options(**on(2)).remote()
    get(counter.add.remote())
    until(lambda: (disk(2) / "trace").exists() and (disk(2) / "trace").stat().st_size > 1000)
    if not CONTROL:
        sh(f"fsfreeze -f {disk(2)}")
    time.sleep(1)
    call, naps = counter.add.remote(), [nap.remote() for _ in range(40)]
    done = ray.wait([call, *naps], num_returns=41, timeout=60)[0]
    return differs(
        "after 60 s, the call and how many plain tasks have ended",
        (call in done, len(set(done) & set(naps))),
        (True, 40),
    )


run(main)
