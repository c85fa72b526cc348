# Bug M8: fixed.
# It needs cgroup v1.
"""Eight episodes each need 500 MB, on four cores with 1,400 MB. The kernel kills one, it is started again at once
beside the same neighbours, and so on until its retries are gone. Each fits alone, and two fit together, so all
should finish."""

from tools.small_memory import *


@ray.remote(num_cpus=2 if CONTROL else 1)
def episode(number):
    frames = []
    for _ in range(10):
        frames.append(np.ones(50 << 20, np.uint8))
        time.sleep(0.1)
    time.sleep(5)
    return number


def main():
    with memory_limit(1400):
        ray.init(num_cpus=4, log_to_driver=False)
        refs = [episode.remote(number) for number in range(8)]
        ray.wait(refs, num_returns=8, timeout=180)
        results = [answer(ref, 1) for ref in refs]
    return differs([result for result in results if isinstance(result, str)], [])


run(main)
