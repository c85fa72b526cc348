# Bug C5: fixed.
"""A deterministic task sets a variable for itself and waits for brief deterministic children, which set it for
themselves. Each is right alone. No fault. The children run inside their parent's `get`, and it reads their setting. It
should read its own, as without the declaration."""

from tools.outcomes import *


@ray.remote(deterministic=not CONTROL)
def score(x):
    os.environ["MODE"] = "eval"
    return x


@ray.remote(deterministic=not CONTROL)
def train():
    os.environ["MODE"] = "train"
    for x in range(500):
        ray.get(score.remote(x))
    return os.environ["MODE"]


def main():
    ray.init(num_cpus=2)
    return differs([get(train.remote()) for _ in range(3)], ["train"] * 3)


run(main)
