# Bug M2: open, now and then.
# Symptom: "got 'no answer in 120 s'"
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""A replay buffer of a fixed 300 MB, on four machines of 1.5 GB, is sent one frame of 28 kB in each call. The calls
since its last snapshot stay in the heaps of three nodes, and their size does not hasten the next. The kernel kills
one node after another. The control sends ten frames to a call. Right: no node dies, and the buffer counts every
frame."""

from tools.small_memory import *

FRAMES, FRAME_BYTES, FRAMES_PER_CALL = 60_000, 28_000, 10 if CONTROL else 1


@ray.remote
class Buffer:
    def __init__(self):
        self.frames, self.added = (
            np.random.default_rng(0).integers(256, size=(300 * MB // FRAME_BYTES, FRAME_BYTES), dtype=np.uint8),
            0,
        )

    def add(self, frames):
        for frame in frames:
            self.frames[self.added % len(self.frames)] = frame
            self.added += 1
        return self.added


def main():
    machines = [Box(number, 1500) for number in (1, 2, 3, 4)]
    ray.init(address=address_of(form(machines), *machines))
    buffer, counts = Buffer.remote(), [0]

    def feed():
        while counts[-1] < FRAMES:
            frames = np.random.randint(256, size=(100 // FRAMES_PER_CALL, FRAMES_PER_CALL, FRAME_BYTES), dtype=np.uint8)
            with ray.batch():
                refs = [buffer.add.remote(each) for each in frames]
            counts.append(ray.get(refs)[-1])
        return counts[-1]

    got = attempt(feed, 120)
    dead = [machine.number for machine in machines if not machine.is_running()]
    print(f"got {got!r} after {counts[-1]} frames, expected {FRAMES}; dead nodes: {dead}")
    return bool(dead) or got != FRAMES


run(main)
