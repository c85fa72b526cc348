"""A task shuffles data frames through mappers with several results and reducers, epoch after epoch, unseeded."""

import time

import numpy as np
import pandas as pd

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote(num_returns=3)
def scatter(frame):
    mixed = frame.sample(frac=1)
    places = np.random.randint(3, size=len(mixed))
    return tuple(mixed[places == place] for place in range(3))


@ray.remote
def gather(*parts):
    time.sleep(0.1)
    return pd.concat(parts).sample(frac=1)


@ray.remote
def shuffle(ledger):
    table = pd.DataFrame({"row": range(30000), "robot": pd.Categorical(["arm", "dog", "drone"] * 10000)})
    blocks, epochs = [ray.put(table.iloc[start::3]) for start in range(3)], []
    for _ in range(80):
        blocks = [gather.remote(*parts) for parts in zip(*map(scatter.remote, blocks), strict=True)]
        frames = ray.get(blocks)
        assert sorted(pd.concat(frames).row) == list(range(30000)), "rows were lost or repeated"
        epochs.append(frames[0].head(100).groupby("robot", observed=False).row.sum())
        ledger.add.remote(epochs[-1])
    return epochs, ray.get(ledger.read.remote())


def main(trial):
    ledger = Ledger.remote()
    epochs, told = trial.finish(shuffle.remote(ledger), ledger.size, node_of("shuffle"), gap=15)
    same("epochs", [epoch.to_dict() for epoch in told], [epoch.to_dict() for epoch in epochs])


if __name__ == "__main__":
    run(main)
