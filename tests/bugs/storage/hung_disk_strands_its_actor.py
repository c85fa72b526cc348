# Bug S7: fixed.
"""The disk of an actor's machine, which is not the leader, hangs while its process lives. The actor answers no more
calls, and is never moved. Right: the machine is treated as dead, and the actor goes on elsewhere."""

from tools.machines import *


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    machines = [Machine(1), Machine(2), Machine(3).own_disk(), Machine(4)]
    address = form(machines)
    connect(address, machines[1])
    on_third = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(machines[2].id, soft=True)
    counter = Counter.options(scheduling_strategy=on_third).remote()
    assert get(counter.add.remote()) == 1

    with contextlib.nullcontext() if CONTROL else machines[2].hung_disk():
        got = attempt(lambda: [ray.get(counter.add.remote()) for _ in range(9)][-1], 25)
    print(f"got {got!r}, expected 10")
    return got != 10


run(main)
