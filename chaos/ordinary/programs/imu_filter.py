"""A low-pass filter carries SciPy's filter state and a Kalman estimate from one chunk of readings to the next."""

import numpy as np
from scipy import signal

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class Smoother:
    def __init__(self):
        self.sections = signal.butter(4, 0.1, output="sos")
        self.state = signal.sosfilt_zi(self.sections)
        self.mean, self.variance = 0.0, 1.0

    def feed(self, chunk):
        smooth, self.state = signal.sosfilt(self.sections, chunk, zi=self.state)
        gain = self.variance / (self.variance + 0.5)
        self.mean += gain * (smooth[-1] - self.mean)
        self.variance = (1 - gain) * self.variance + 0.01
        return self.mean


def chunk(i):
    return np.random.default_rng(i).normal(size=20_000)


def main(trial):
    smoother, twin = ray.remote(Smoother).remote(), Smoother()
    replies = trial.drive(lambda i: smoother.feed.remote(ray.put(chunk(i))), node_of("Smoother"))
    same("estimates", replies, [twin.feed(chunk(i)) for i in range(len(replies))])


if __name__ == "__main__":
    run(main)
