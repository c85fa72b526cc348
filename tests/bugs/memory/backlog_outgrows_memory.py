# Bug U7: fixed.
# It takes a minute or so.
"""Eight tasks each submit jobs with 30 kB of arguments, which all wait for a model that is still loading. The node's
memory grows without end. The producers should be held back, or be refused, or the backlog should go to disk: 1 GiB
is the documented bound."""

from tools.hosts import *

LIMIT_MB = 2000


@ray.remote(num_cpus=0)
def load_model():
    time.sleep(1000)


@ray.remote
def score(model, sample):
    return len(sample)


@ray.remote(num_cpus=0)
def produce(model):
    for _ in range(10 if CONTROL else 10**9):
        score.remote(model[0], bytes(30_000))


def main():
    ray.init(num_cpus=2)
    model = load_model.remote()
    producers = [produce.remote([model]) for _ in range(8)]
    used_mb = lambda: (
        max(it.info["memory_info"].rss for it in psutil.process_iter(["memory_info"])) >> 20
    )  # The node is the largest.
    began = time.time()
    wait_until(lambda: used_mb() > LIMIT_MB or len(ray.wait(producers, num_returns=8, timeout=0)[0]) == 8, 90)
    print(f"got a node of {used_mb()} MB after {time.time() - began:.0f} s, expected under {LIMIT_MB}")
    return used_mb() > LIMIT_MB


run(main)
