# Bug M9: fixed.
# It takes a minute or so.
"""Each of 200 episodes of 4 MB is scored by a task of its own, and only the scores are kept. No fault. A score that
becomes ready queues behind all the episodes, so these pile up until the disk of 500 MB is full. A few at a time
need be alive, and every score should come."""

from tools.small_memory import *


@ray.remote
def simulate(number):
    time.sleep(0.2)
    return np.full(4 << 20, number, np.uint8)


@ray.remote(priority=1 if CONTROL else 0)
def score(episode):
    return int(episode[0])


def main():
    with small_disk(500):
        start(1, 4)
        with ray.batch():
            scores = [score.remote(simulate.remote(number)) for number in range(200)]
        ray.wait(scores, num_returns=200, timeout=150)
        wrong = [result for number, ref in enumerate(scores) if (result := answer(ref, 0.2)) != number]
    print(set(wrong))
    return differs(f"{len(wrong)} failures", "0 failures")


run(main)
