# Bug R7700: fixed.
"""WRONG, in silence. One ordinary fault: a member's worker is killed, or its node. Two plain actors all-reduce with
`async_op=True`, and wait until `work.is_completed()`. One is killed. The other's call returns its own tensor as the
sum, with no error and no warning of it, and later sums are wrong on both: the group is never formed again. With
`--wait-all` they use `torch.futures.wait_all`, and skip a step whose collective raises, with the same outcome.
Right: both are replayed, and every sum is 2. The control kills nothing.
"""

import contextlib

from harness import *

WAITS_FOR_ALL = "--wait-all" in sys.argv


@ray.remote(num_cpus=1)
class Rank:
    def join(self, rank):
        import torch.distributed

        torch.distributed.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        return os.getpid()

    def step(self, pause_s=0):
        import torch.distributed

        time.sleep(pause_s)
        total = torch.ones(1)
        work = torch.distributed.all_reduce(total, async_op=True)
        if WAITS_FOR_ALL:
            with contextlib.suppress(RuntimeError):
                torch.futures.wait_all([work.get_future()])
        while not work.is_completed():
            time.sleep(0.01)
        return total.item()


def outcome(ref):
    try:
        return get(ref, 80)
    except Exception as error:
        return type(error).__name__


def main():
    start()
    ranks = [Rank.remote() for _ in range(2)]
    pids = get([rank.join.remote(place) for place, rank in enumerate(ranks)], 120)
    assert get([rank.step.remote() for rank in ranks]) == [2, 2]
    refs = [ranks[0].step.remote(), ranks[1].step.remote(2)]
    time.sleep(1)
    if not CONTROL:
        os.kill(pids[1], signal.SIGKILL)
    totals = list(map(outcome, refs))
    totals += map(outcome, [rank.step.remote() for rank in ranks])
    return differs(totals, [2.0] * 4)


run(main)
