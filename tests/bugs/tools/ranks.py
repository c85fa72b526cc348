"""CPU actors with default options that sum by gloo on loopback."""

from tools.shared_folder import *

URL = "tcp://127.0.0.1:29511"


def base():
    class Base:
        total = 0

        def __init__(self, rank, folder, size=2):
            import torch.distributed

            self.rank, self.folder, self.size, self.torch, self.dist = rank, folder, size, torch, torch.distributed
            self.join()

        def join(self):
            self.dist.init_process_group("gloo", init_method=URL, rank=self.rank, world_size=self.size)

        def step(self):
            self.dist.all_reduce(gradient := self.torch.ones(1))
            self.total += int(gradient)
            return self.total

    return Base


def lose_one_between_steps(cls):
    _, safe, doomed = cluster()
    ranks = [on(node, ray.remote(num_cpus=1)(cls)).remote(rank, SHARED) for rank, node in enumerate([safe, doomed])]
    for _ in range(5):
        get([rank.step.remote() for rank in ranks], 120)
    kill(doomed)
    got = [[answer(ref, 40) for ref in [rank.step.remote() for rank in ranks]] for _ in range(2)]
    return differs(got, [[12, 12], [14, 14]])
