"""An actor refits an unseeded forest on two threads, and asks for the point where its trees disagree most."""

import numpy as np
from sklearn.ensemble import RandomForestRegressor

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Learner:
    def __init__(self):
        self.points = list(np.random.rand(4, 2))
        self.forest = RandomForestRegressor(4, n_jobs=2)

    def query(self):
        if len(self.points) % 10 == 4:
            self.forest.fit(self.points, np.sin(self.points).sum(1))
        pool = np.random.rand(20, 2)
        self.points.append(pool[np.std([tree.predict(pool) for tree in self.forest], axis=0).argmax()])
        return self.points[-1]

    def history(self):
        return self.points[4:]


def main(trial):
    learner = Learner.remote()
    replies = trial.drive(lambda _: learner.query.remote(), node_of("Learner"))
    same("queries", trial.get(learner.history.remote()), replies)


if __name__ == "__main__":
    run(main)
