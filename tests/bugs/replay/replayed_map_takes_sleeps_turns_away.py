# Bug R2355: fixed.
"""An actor's thread sleeps, saves an array and maps it, in each call. Its replay has a copy of that file, after which
its sleeps took no turns, and it died. It should live. Its snapshots are off, so that it is sure to be replayed."""

import asyncio

from tools.shared_folder import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})
class Roller:
    def __init__(self, path):
        self.path, self.steps = path, []

    def work(self):
        for _ in range(5):
            self.steps.append(len(self.steps))
            time.sleep(0.01)
        np.save(self.path, self.steps)
        return len(np.load(self.path, mmap_mode="r"))

    async def step(self):
        return await asyncio.to_thread(self.work)


def main():
    _, doomed, _ = cluster()
    roller = on(doomed, Roller).remote(f"{SHARED}/steps.npy")
    counts = [get(roller.step.remote()) for _ in range(3)]
    kill(doomed)
    return differs([*counts, answer(roller.step.remote())], [5, 10, 15, 20])


run(main)
