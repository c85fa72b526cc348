# Bug F1: fixed.
"""A task saves a new model with torch.save, which writes from C++, and each child trains that file further. The
replay saves the new model over the trained one. No warning. Right: the file has had all 6 rounds."""

from harness import *
from tools.pauses import *

import torch

pause = Pause(DIR)


@ray.remote
def train(path, round):
    model = torch.load(path)
    model[round] = 1
    torch.save(model, path)


@ray.remote
def fit(path):
    torch.save(torch.zeros(6), path)
    for round in range(6):
        ray.get(train.remote(path, round))
        if round == 3:
            pause()
    return int(torch.load(path).sum())


def main():
    start()
    job = fit.remote(str(folder("models") / "model.pt"))
    pause.kill_node()
    return differs("rounds", outcome(job, 90), 6)


run(main)
