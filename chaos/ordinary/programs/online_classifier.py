"""An actor fits a scaler, clusters and a small network batch by batch, from NumPy's global generator."""

import numpy as np
from sklearn.cluster import MiniBatchKMeans
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import StandardScaler

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Online:
    def __init__(self):
        np.random.seed(3)
        self.scaler, self.clusters, self.network = StandardScaler(), MiniBatchKMeans(4), MLPClassifier((16,))

    def learn(self, x):
        scaled = self.scaler.partial_fit(x).transform(x)
        features = self.clusters.partial_fit(scaled).transform(scaled)
        self.network.partial_fit(features, x[:, 0] > 0, classes=[False, True])
        return self.network.predict_proba(features[:2])


def batch(step):
    return np.random.default_rng(step).normal(size=(32, 5))


def main(trial):
    model = ray.remote(Online).remote()
    replies = trial.drive(lambda i: model.learn.remote(batch(i)), node_of("Online"), worker_of("Online"), gap=150)
    twin = Online()
    same("predictions", replies, [twin.learn(batch(step)) for step in range(len(replies))])


if __name__ == "__main__":
    run(main)
