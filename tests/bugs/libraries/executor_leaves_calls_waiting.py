# Bug G159: fixed.
"""A plain actor's method returns while calls of its `Executor` wait for a place. The actor died in its replay."""

from tools.placement import *

from upwell.util.executor import Executor


def slow(i):
    time.sleep(0.1)
    return i


@ray.remote(num_cpus=0)
class Prefetcher:
    def __init__(self, enters):
        self.stack, self.futures = contextlib.ExitStack(), []
        self.pool = self.stack.enter_context(Executor(1)) if enters else Executor(1)

    def ask(self):
        self.futures += [self.pool.submit(slow, i) for i in range(4)]

    def read(self):
        return [future.result() for future in self.futures]


def main():
    start(3, 2)
    there = on(node := another_node())
    actors = [Prefetcher.options(scheduling_strategy=there).remote(enters) for enters in (True, False)]
    for _ in range(2):
        get([actor.ask.remote() for actor in actors])
        time.sleep(1.5)
    before = get([actor.read.remote() for actor in actors])
    kill(node)
    return differs([answer(actor.read.remote(), 40) for actor in actors], before)


run(main)
