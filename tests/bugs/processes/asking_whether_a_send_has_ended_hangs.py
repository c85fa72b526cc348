# Bug R7721: fixed.
"""HANG, with no fault. Two ranks pass a tensor by `isend` and `irecv`, wait, and then ask `is_completed()`. That now
waits a second time, and gloo takes it for a wait for another message. Right: True at once. The control does not ask.
"""

from harness import *


@ray.remote
class Rank:
    def __init__(self, rank):
        import torch.distributed as dist

        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        dist.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        self.rank = rank

    def ready(self):
        pass

    def exchange(self, asks):
        import torch
        import torch.distributed as dist

        tensor = torch.full([1], 7.0 * self.rank)
        request = dist.isend(tensor, 0) if self.rank else dist.irecv(tensor, 1)
        request.wait()
        return not asks or request.is_completed(), tensor.item()


def main():
    start(1, 2)
    ranks = [Rank.remote(it) for it in range(2)]
    get([it.ready.remote() for it in ranks], 90)
    try:
        got = get([it.exchange.remote(not CONTROL) for it in ranks], 20)
    except ray.exceptions.GetTimeoutError:
        got = "no answer in 20 s"
    return differs(got, [(True, 7.0)] * 2)


run(main)
