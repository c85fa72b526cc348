# Bug R292: fixed.
"""An async actor starts its own loop by a call to itself. Its node dies. Its next call to itself should arrive."""

import asyncio
from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as On


@ray.remote(num_cpus=0)
class Worker:
    state = "new"

    async def begin(self):
        ray.get_runtime_context().current_actor.run.remote()

    async def run(self):
        self.state = "running"
        while self.state == "running":
            await asyncio.sleep(0.05)

    async def tell(self):
        return self.state

    async def ask_itself(self):
        return await ray.get_runtime_context().current_actor.tell.remote()


def main():
    start(4, 2)
    nodes = [n["NodeID"] for n in ray.nodes()]
    here = ray.get_runtime_context().get_node_id()

    @ray.remote(num_cpus=0)
    def make(node):
        return Worker.options(scheduling_strategy=On(node, soft=True)).remote()

    doomed = next(n for n in nodes if n != here)
    ws = [get(make.options(scheduling_strategy=On(m, soft=True)).remote(doomed)) for m in (doomed, here)]
    for w in ws:
        get(w.begin.remote())
        wait_until(lambda: get(w.tell.remote()) == "running")
    kill(doomed)
    print([answer(w.tell.remote(), 20) for w in ws])
    return differs([answer(w.ask_itself.remote(), 12) for w in ws], ["running"] * 2)


run(main)
