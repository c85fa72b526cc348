# Bug S4553: fixed.
"""Three nodes of six are drained, and three others join. All twelve actors stayed on the three old ones, where they
left tasks no core. Right: some move to the new nodes, and each call takes effect once."""

from tools.node_costs import *


@ray.remote(num_cpus=0.5)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    nodes = form(6, "--cpus", 2)
    counters, rounds = [Counter.remote() for _ in range(12)], itertools.count(1)

    def call_all():
        assert get([counter.add.remote() for counter in counters]) == [next(rounds)] * len(counters)
        return homes()

    call_all()
    for node in nodes[3:]:
        node.process.terminate()
        node.process.wait(60)
    assert len(call_all()) == 3
    new = {Node("--cpus", 2).joined().id for _ in range(3)}
    until(lambda: new <= call_all(), 60)
    return differs(new - call_all(), set())


run(main)
