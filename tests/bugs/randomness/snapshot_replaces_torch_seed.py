# Bug R4: fixed.
"""A task seeds PyTorch and draws for long enough to be snapshotted. With no fault, its draws from then on are
another stream's. They should be the seed's to the end."""

from tools.tallies import *

import torch

ROUNDS = 300


def train(pause):
    torch.manual_seed(7)
    draws = []
    for _ in range(ROUNDS):
        draws.append(torch.rand(1).item())
        time.sleep(pause)
    return draws


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = (
        "off" if CONTROL else "2"
    )  # by default the first comes after 10 s of work
    start()
    draws = answer(ray.remote(train).remote(0.05), 120)
    right = draws if isinstance(draws, str) else sum(got == expected for got, expected in zip(draws, train(0)))
    return differs(f"{right} of the seed's draws", f"{ROUNDS} of the seed's draws")


run(main)
