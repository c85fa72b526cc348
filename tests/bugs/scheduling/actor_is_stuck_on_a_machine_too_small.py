# Bug M1215: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
"""B3, B5, D2. An actor of 400 MB lives on a machine of 1,200. That dies. Another as large is idle, and three have 300
MB. Seen: it is recovered on a small one, killed for memory, and recovered there again, for ever. Each call raises
CallCrashedError, which blames a leak, and has no effect. Right: it goes on, on the large machine. It does not use the
option `memory`. It needs cgroup v1. The control kills nothing."""

from tools.far_drivers import *


@ray.remote
class Buffer:
    def __init__(self):
        self.blocks = []

    def add(self, megabytes):
        self.blocks.append(np.ones(megabytes << 20, np.uint8))
        return len(self.blocks)


def main():
    small_machines(300, 1200, 300, 300, 1200)
    buffer = Buffer.options(scheduling_strategy=on(2)["scheduling_strategy"]).remote()
    get([buffer.add.remote(45) for _ in range(8)])
    kill_machine(2)
    replies = [outcome(buffer.add.remote(0)) for _ in range(2)]
    print(f"kills for memory: {kills()}. Replies: {[str(reply)[:90] for reply in replies]}")
    return replies != [9, 10]


run(main)
