# Bug C4: fixed.
"""A task that is making futures from refs is cancelled. No fault. Now and then that blocks its worker's thread for
futures, and every later task there hangs in its first future or `await`. Later tasks should not be affected."""

from tools.outcomes import *


@ray.remote
def gather(sources, rounds):
    for _ in range(rounds):
        futures = [ref.future() for ref in sources]
    return sum(future.result() for future in futures)


def main():
    ray.init(num_cpus=1)
    sources = [ray.put(1) for _ in range(50)]
    deadline, cancels, got = time.time() + (10 if CONTROL else 25), 0, 50
    while got == 50 and time.time() < deadline:
        endless, cancels = gather.remote(sources, 1 if CONTROL else 10**9), cancels + 1
        time.sleep(0.02)
        ray.cancel(endless)
        if not ray.wait([endless], timeout=3)[0]:
            ray.cancel(endless, force=True)
        got = answer(gather.remote(sources, 1), 10)
    print("after", cancels, "cancellations")
    return differs(got, 50)


run(main)
