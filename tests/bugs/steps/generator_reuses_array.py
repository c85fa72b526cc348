# Bug C8: fixed.
"""A generator with num_returns=3 fills one array and yields it three times. No fault. All three refs give the last
contents. Each should give what the array held when it was yielded, as a streaming generator's do."""

from tools.outcomes import *


@ray.remote(num_returns=3)
def frames(size):
    frame = np.zeros(size, dtype=int)
    for number in range(3):
        frame[:] = number
        yield frame.copy() if CONTROL else frame


def main():
    ray.init(num_cpus=2)
    got = [[int(frame[0]) for frame in get(frames.remote(size))] for size in (4, 100_000)]
    return differs(got, [[0, 1, 2]] * 2)


run(main)
