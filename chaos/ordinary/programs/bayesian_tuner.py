"""An actor suggests points from an unseeded Gaussian process, to threads of a task that evaluate and tell it."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime

import numpy as np
from sklearn.gaussian_process import GaussianProcessRegressor
from sklearn.gaussian_process.kernels import Matern

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@dataclass
class Suggestion:
    point: np.ndarray
    name: str = field(default_factory=lambda: uuid.uuid4().hex)
    asked_at: datetime = field(default_factory=datetime.now)


@ray.remote
class Tuner:
    def __init__(self):
        self.pending, self.told = {}, []
        self.process = GaussianProcessRegressor(Matern(), alpha=0.01, optimizer=None)

    def ask(self):
        candidates = np.random.rand(32, 2)
        suggestion = Suggestion(candidates[self.process.sample_y(candidates, random_state=None).argmin()])
        self.pending[suggestion.name] = suggestion
        return suggestion

    def tell(self, name, loss):
        self.told.append((self.pending.pop(name).point, loss))
        self.process.fit(*map(np.array, zip(*self.told[-40:], strict=True)))
        return len(self.told)

    def count(self):
        return len(self.told)

    def read(self):
        return self.told, len(self.pending)


@ray.remote
def search(tuner):
    def evaluate(_):
        suggestion = ray.get(tuner.ask.remote())
        time.sleep(0.12)
        loss = np.square(suggestion.point - 0.3).sum() + random.gauss(0, 0.01)
        return ray.get(tuner.tell.remote(suggestion.name, loss)), (suggestion.point, loss)

    with ThreadPoolExecutor(3) as pool:
        return dict(pool.map(evaluate, range(300)))


def main(trial):
    tuner = Tuner.remote()
    results = trial.finish(search.remote(tuner), tuner.count, node_of("search"), worker_of("Tuner"), gap=40)
    told, pending = trial.get(tuner.read.remote())
    same("trials", told, [results[place] for place in sorted(results)])
    same("pending", [pending], [0])


if __name__ == "__main__":
    run(main)
