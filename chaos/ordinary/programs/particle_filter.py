"""A particle filter keeps SciPy's rotations and a frozen distribution, and resamples without a seed."""

import numpy as np
from scipy import stats
from scipy.spatial.transform import Rotation

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Localiser:
    def __init__(self):
        self.noise = stats.norm(scale=0.02)
        self.particles = Rotation.random(300)
        self.rng = np.random.default_rng()

    def estimate(self):
        return self.particles.as_quat().sum(0)

    def update(self, turn):
        before = self.estimate()
        moved = self.particles * Rotation.from_rotvec(turn + self.noise.rvs((300, 3)))
        weights = np.exp(-moved.magnitude())
        self.particles = moved[self.rng.choice(300, 300, p=weights / weights.sum())]
        return before, self.estimate()


def main(trial):
    robot = Localiser.remote()
    faults = node_of("Localiser"), worker_of("Localiser")
    replies = trial.drive(lambda i: robot.update.remote(np.sin([i, 2 * i, 3 * i]) / 50), *faults, gap=150)
    same("estimates", [before for before, _ in replies[1:]], [after for _, after in replies[:-1]])


if __name__ == "__main__":
    run(main)
