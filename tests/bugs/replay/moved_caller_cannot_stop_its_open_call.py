# Bug R112: fixed.
"""A task starts an async actor's loop, and later stops it. Its node died in between, and `stop` waited for ever for the
loop to end. So it did behind a call that lacked an argument. Both should let it through."""

import asyncio

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
class Worker:
    state = "new"

    async def run(self):
        self.state = "running"
        while self.state == "running":
            await asyncio.sleep(0.05)
        return "stopped"

    async def stop(self):
        self.state = "stopped"

    async def tell(self, *_):
        return self.state


@ray.remote
def supervise(worker, gate):
    running = worker.run.remote()
    while not os.path.exists(gate):
        time.sleep(0.05)
    last = worker.tell.remote(running)
    worker.stop.remote()
    return ray.get(last)


def main():
    start()
    here = ray.get_runtime_context().get_node_id()
    doomed = next(node["NodeID"] for node in ray.nodes() if node["NodeID"] != here)
    worker = Worker.options(scheduling_strategy=NodeAffinitySchedulingStrategy(here, soft=True)).remote()
    there = NodeAffinitySchedulingStrategy(doomed, soft=True)
    result = supervise.options(scheduling_strategy=there).remote(worker, gate := f"{DIR}/gate")
    wait_until(lambda: get(worker.tell.remote()) == "running")
    kill(doomed)
    Path(gate).touch()
    return differs(answer(result, 20), "stopped")


run(main)
