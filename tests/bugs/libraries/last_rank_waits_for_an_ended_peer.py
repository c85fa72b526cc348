# Bug M16: fixed.
# It takes a minute or so.
"""Two actors have trained by `torch.distributed`, and the script ends one. The other's node dies, and its replay waits
for the ended peer. It should give its total."""

from tools.shared_folder import *


@ray.remote(num_cpus=2)
class Rank:
    def __init__(self, rank):
        import torch.distributed

        torch.distributed.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        self.total = 0

    def step(self):
        import torch.distributed

        torch.distributed.all_reduce(gradient := torch.ones(1))
        self.total += int(gradient)
        return self.total

    def read(self):
        return self.total


def main():
    _, safe, doomed = cluster()
    ranks = [on(node, Rank).remote(rank) for rank, node in enumerate([safe, doomed])]
    for _ in range(5):
        get([rank.step.remote() for rank in ranks], 120)
    ray.kill(ranks[0])
    time.sleep(1)
    kill(doomed)
    return differs(answer(ranks[1].read.remote(), 60), 10)


run(main)
