# Bug M1215: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
"""B3, B5, D2. Four equal machines of 700 MB. Three have an actor of 400 MB each, and the fourth has three tiny ones.
One of the three dies. Seen: its actor is recovered beside another large one, and from then on each one's recovery has
the other killed for memory, for ever. The fourth machine stays all but empty. The neighbour's machine had no fault.
Calls are slow, or raise CallCrashedError. Right: it goes to the fourth, at least after a kill or two. No actor uses the
option `memory`. It needs cgroup v1. The control kills nothing."""

from tools.far_drivers import *


@ray.remote
class Buffer:
    def __init__(self):
        self.blocks = []

    def add(self, megabytes, seconds=0):
        self.blocks.append(np.ones(megabytes << 20, np.uint8))
        time.sleep(seconds)
        return len(self.blocks)


def main():
    small_machines(700, 700, 700, 700)
    buffers = [Buffer.options(scheduling_strategy=on(n)["scheduling_strategy"]).remote() for n in (1, 2, 3, 4, 4, 4)]
    get([buffer.add.remote(45 * (place < 3)) for place, buffer in enumerate(buffers) for _ in range(8)])
    kill_machine(2)
    replies = [outcome(ref) for _ in range(2) for ref in [buffer.add.remote(0, 3) for buffer in buffers[:3]]]
    print(f"kills for memory: {kills()}. Replies: {[str(reply)[:16] for reply in replies]}")
    return replies != [9] * 3 + [10] * 3


run(main)
