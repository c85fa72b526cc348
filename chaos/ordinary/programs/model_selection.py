"""A task fits unseeded scikit-learn pipelines on samples of a data frame, and sends each to a registry."""

import time

import numpy as np
import pandas as pd
from sklearn.ensemble import RandomForestClassifier
from sklearn.model_selection import train_test_split
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def select(registry, frame):
    scores = []
    for _ in range(80):
        train, test = train_test_split(frame.sample(frac=0.8))
        model = make_pipeline(StandardScaler(), RandomForestClassifier(4, max_depth=3))
        model.fit(train[["x", "y"]], train["label"])
        scores.append(model.predict_proba(frame[["x", "y"]]))
        ray.get(registry.add.remote((model, test.groupby("label").mean())))
        time.sleep(0.08)
    return scores


def main(trial):
    frame = pd.DataFrame(np.random.default_rng(0).normal(size=(200, 2)), columns=["x", "y"])
    frame["label"] = pd.Categorical(np.where(frame.x * frame.y > 0, "grasp", "slip"))
    registry = Ledger.remote()
    scores = trial.finish(select.remote(registry, frame), registry.size, node_of("select"))
    same("models", [model.predict_proba(frame[["x", "y"]]) for model, _ in trial.get(registry.read.remote())], scores)


if __name__ == "__main__":
    run(main)
