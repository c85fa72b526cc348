"""An async actor gathers requests from an asyncio queue into batches for a noisy network."""

import asyncio

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Batcher:
    def __init__(self):
        self.net = torch.nn.Linear(1, 2)
        self.requests = asyncio.Queue()
        self.served = {}
        self.loop = None

    async def serve(self):
        while True:
            batch = [await self.requests.get()]
            await asyncio.sleep(0.015)
            while not self.requests.empty():
                batch.append(self.requests.get_nowait())
            outputs = self.net(torch.tensor([[float(i)] for i, _ in batch])) + torch.randn(len(batch), 2)
            for (i, future), output in zip(batch, outputs.tolist(), strict=True):
                self.served.setdefault(i, []).append((output, len(batch)))
                future.set_result((output, len(batch)))

    async def infer(self, i):
        self.loop = self.loop or asyncio.create_task(self.serve())
        future = asyncio.get_running_loop().create_future()
        await self.requests.put((i, future))
        return await future

    async def history(self):
        return self.served


def main(trial):
    batcher = Batcher.remote()
    replies = trial.drive(batcher.infer.remote, node_of("Batcher"))
    served = trial.get(batcher.history.remote())
    same("outputs", [served[i] for i in sorted(served)], [[reply] for reply in replies])


if __name__ == "__main__":
    run(main)
