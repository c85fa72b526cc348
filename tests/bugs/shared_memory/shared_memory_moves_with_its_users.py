# Bug K140: fixed.
"""Two actors of one placement group share a segment, and a task adds to it too. Their machine dies. The one that had
only attached it died, and the maker came back without what the others had stored. Right: they share it all again."""

from multiprocessing.shared_memory import SharedMemory

from tools.own_disks import *


@ray.remote(num_cpus=1)
class Board:
    def __init__(self, size=0):
        self.memory = SharedMemory("board", create=size > 0, size=size)

    def add(self, amount):
        self.memory.buf[0] += amount
        return self.memory.buf[0]


@ray.remote
def add(amount):
    memory = SharedMemory("board")
    memory.buf[0] += amount
    memory.close()


def main():
    start_machines()
    group = ray.util.placement_group([{"CPU": 3}])
    seat = {"scheduling_strategy": ray.util.scheduling_strategies.PlacementGroupSchedulingStrategy(group)}
    found = [get((maker := Board.options(**seat).remote(8)).add.remote(1))]
    found.append(get((other := Board.options(**seat).remote()).add.remote(1)))
    get(add.options(**seat).remote(10))
    kill_machine(int(actor_rows()[0]["node"]))
    found += [outcome(it.add.remote(1), 90) for it in (maker, other, maker)]
    return differs(found, [1, 2, 13, 14, 15])


run(main)
