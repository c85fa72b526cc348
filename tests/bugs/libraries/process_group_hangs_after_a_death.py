# Bug M16: fixed.
# It takes a minute or so.
"""Two actors average gradients by `torch.distributed` with gloo, and one's node dies. Its replay calls
`init_process_group` alone, and waits there for a peer that is long past it. On Ray the driver has an error in two
seconds, and can build the group again. Here it should get the right sums, or an error from that actor, within 45 s.
Needs `torch`."""

from tools.small_memory import *


@ray.remote(num_cpus=2)
class Rank:
    def __init__(self, rank):
        import torch.distributed

        torch.distributed.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        self.total = 0

    def step(self):
        import torch.distributed

        gradient = torch.ones(1)
        torch.distributed.all_reduce(gradient)
        self.total += gradient.item()
        return self.total


def main():
    start()
    ranks = [Rank.options(name=f"rank-{rank}").remote(rank) for rank in range(2)]
    for _ in range(5):
        get([rank.step.remote() for rank in ranks], 120)
    kill(node_of("actors", "rank-1"))
    refs = [rank.step.remote() for rank in ranks]
    _, waiting = ray.wait(refs, num_returns=2, timeout=45)
    if waiting:
        print(f"{len(waiting)} of 2 calls have neither a result nor an error after 45 s")
        return True
    try:
        totals = get(refs)
    except ray.exceptions.RayError as error:
        print(f"the driver is told: {type(error).__name__}")
        return False
    print(f"got {totals}, expected [12.0, 12.0]")
    return totals != [12, 12]


run(main)
