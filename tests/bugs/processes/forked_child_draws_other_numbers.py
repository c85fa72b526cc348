# Bug R23: fixed.
"""One actor steps Gymnasium's environments in child processes. Another keeps only its end of a pipe to a child. After a
node kill the first is dead for good, and the second's pipe is closed. Both should go on."""

import multiprocessing

from tools.tallies import *


@ray.remote(num_cpus=0)
class Environments:
    def __init__(self):
        import gymnasium

        self.environments, self.count = gymnasium.make_vec("CartPole-v1", 2, "async"), 0
        self.environments.reset()

    def step(self):
        self.count += 1
        return self.count, self.environments.step([0, 1])[0]


def serve(pipe):
    count = 0
    while True:
        pipe.send((count := count + pipe.recv(), np.random.default_rng().random()))


@ray.remote(num_cpus=0)
class Client:
    def __init__(self):
        self.pipe, other = multiprocessing.Pipe()
        multiprocessing.Process(target=serve, args=[other], daemon=True).start()

    def step(self):
        self.pipe.send(1)
        return self.pipe.recv()


def main():
    start()
    actors = Environments.remote(), Client.remote()
    get([actor.step.remote() for actor in actors for _ in range(30)])
    kill(node_of("actors", "Environments"))
    if not CONTROL:
        ray.kill(actors[1], no_restart=False)
    return differs([answer(actor.step.remote())[0] for actor in actors], [31, 31])


run(main)
