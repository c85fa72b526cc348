# Bug F5: fixed.
"""A task loads 2 MB of weights, has a child train them for a round, and saves them, ten times over. A file of that
size is not recorded, so the replay begins from round 6's weights. Right: 10 rounds, as with a file of under 1 MB."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def train(weights):
    return weights + 1


@ray.remote
def fit(path):
    weights = np.load(path)
    for round in range(10):
        weights = ray.get(train.remote(weights))
        np.save(path, weights)
        if round == 5:
            pause()
    return int(weights[0])


def main():
    start()
    path = folder("model") / "weights.npy"
    np.save(path, np.zeros(250_000))
    job = fit.remote(path)
    pause.kill_node()
    return differs("rounds", outcome(job), 10)


run(main)
