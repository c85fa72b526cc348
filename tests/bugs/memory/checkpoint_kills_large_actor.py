# Bug M3: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""An actor has 45% of its machine's memory, and never takes more. Three snapshots are refused for lack of room, so
it turns to a pickle, for which nothing asks whether there is room. The kernel kills it, it is replayed from its
constructor, and the same happens again. In the control it has 20%. Right: it is never killed."""

from tools.small_memory import *


@ray.remote
class Buffer:
    def __init__(self, mb):
        self.rows, self.calls = np.random.default_rng(0).integers(2**62, size=(mb, MB // 8)), 0

    def update(self):
        self.rows[self.calls % len(self.rows)] += sum(range(10**6))
        self.calls += 1
        return self.calls, time.process_time()


def main():
    machines = [Box(number, 1000) for number in (1, 2, 3)]
    ray.init(address=form(machines))
    buffer, end = Buffer.remote(200 if CONTROL else 450), time.time() + 150
    calls = work_s = kills = 0
    while work_s < 40 and not kills and time.time() < end:
        ref, calls = buffer.update.remote(), calls + 1
        while not (kills := sum(machine.kills() for machine in machines)) and not ray.wait([ref], timeout=1)[0]:
            pass
        if not kills:
            answered, work_s = get(ref)
            assert answered == calls
    print(f"got {kills} kills for lack of memory in {work_s:.0f} s of work, expected 0")
    return kills > 0


run(main)
