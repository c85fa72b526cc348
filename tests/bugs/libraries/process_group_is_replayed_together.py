# Bug M16: fixed.
# It takes a minute or so.
"""Both members of a `torch.distributed` group lose their workers at once. Right: they form it again, and go on. When
only the first is lost after that, the other is replayed with it. Needs `torch`."""

from tools.small_memory import *


@ray.remote
class Rank:
    def __init__(self, rank):
        import torch.distributed

        torch.distributed.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        self.total = torch.ones(1)

    def step(self):
        sys.modules["torch.distributed"].all_reduce(self.total)
        return self.total.item()


def kill_workers(ranks):
    def sign(_, path):
        with ray.unrecorded(saves=False):
            Path(path).write_text(str(os.getpid()))

    paths = [f"{DIR}/pid-{place}" for place in range(len(ranks))]
    get([rank.__ray_call__.remote(sign, path) for rank, path in zip(ranks, paths, strict=True)])
    for pid in [int(Path(path).read_text()) for path in paths]:
        os.kill(pid, signal.SIGKILL)


def main():
    start()
    ranks = [Rank.remote(rank) for rank in range(2)]
    get([rank.step.remote() for rank in ranks], 120)
    kill_workers(ranks)
    totals = get([rank.step.remote() for rank in ranks], 120)
    kill_workers(ranks[:1])
    return differs((totals, get([rank.step.remote() for rank in ranks], 120)), ([4, 4], [8, 8]))


run(main)
