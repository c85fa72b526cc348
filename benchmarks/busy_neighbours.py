"""How much a driver that trains with PyTorch slows down while workers keep every core of its machine busy."""

import argparse
import os
import time

import torch

import upwell


@upwell.remote(num_cpus=1)
def spin_until(end_s: float) -> float:
    """Returns the processor time that it was given."""
    with upwell.unrecorded(saves=False):
        began_s = time.thread_time()
        while time.time() < end_s:
            sum(range(10_000))
        return time.thread_time() - began_s


def updates_per_s(seconds: float) -> float:
    model = torch.nn.Sequential(torch.nn.Linear(256, 512), torch.nn.ReLU(), torch.nn.Linear(512, 256))
    optimizer, batch = torch.optim.SGD(model.parameters(), lr=1e-3), torch.randn(256, 256)
    began_s, updates = time.perf_counter(), 0
    while (elapsed_s := time.perf_counter() - began_s) < seconds:
        optimizer.zero_grad()
        model(batch).square().mean().backward()
        optimizer.step()
        updates += 1
    return updates / elapsed_s


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.busy_neighbours", description=__doc__)
    parser.add_argument("--address", help="of a cluster with a node on this machine (default: an embedded one)")
    parser.add_argument("--seconds", type=float, default=3)
    args = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    upwell.init(args.address) if args.address else upwell.init(num_cpus=cores, include_dashboard=False)
    upwell.get([spin_until.remote(time.time() + 0.5) for _ in range(cores)])
    updates_per_s(0.5)
    alone = updates_per_s(args.seconds / 2)
    spinners = [spin_until.remote(time.time() + args.seconds) for _ in range(cores)]
    beside = updates_per_s(args.seconds)
    share = sum(upwell.get(spinners)) / args.seconds / cores
    print(f"{alone:.0f} updates/s alone, {beside:.1f} beside workers, who had {share:.0%} of the cores")


if __name__ == "__main__":
    main()
