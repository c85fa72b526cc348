# Bug B7155: open.
# Symptom: " s on a cluster, and "
"""Broken PROMISE of speed, with no fault. One call of an actor reads 20 small batches from a `DataLoader` with two
workers. Seen: about a second for each batch, inside the one call. On a private node the whole call takes under a
second. A training job had no warning in two minutes; another had one that blamed `getrandom`. Right: a few snapshots
for the call, or at least a warning that names the workers, and a line in docs/libraries.md. The control has no
workers.
"""

from tools.job_projects import *


@ray.remote
class Trainer:
    def epoch(self):
        import torch
        from torch.utils.data import DataLoader, TensorDataset

        loader = DataLoader(
            TensorDataset(torch.ones(160, 16), torch.ones(160, 4)), batch_size=8, num_workers=0 if CONTROL else 2
        )
        began = time.monotonic()
        assert sum(1 for _ in loader) == 20
        return time.monotonic() - began


def main():
    ray.init("local")
    alone = get(Trainer.remote().epoch.remote(), 90)
    ray.shutdown()
    start()
    seconds = get(Trainer.remote().epoch.remote(), 180)
    print(f"20 batches take {seconds:.2f} s on a cluster, and {alone:.2f} s on a private node")
    return seconds > 1 + 10 * alone


run(main)
