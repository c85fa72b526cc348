# Bug N970: fixed.
# It takes a minute or so.
"""A machine comes to have a tenth of its processor time, and others have room. Its actors stayed there for good.
Right: they move, and each call takes effect once."""

from tools.node_costs import *


@ray.remote(num_cpus=1)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    nodes = form(6, "--cpus", 2)
    counters, rounds = [Counter.remote() for _ in range(6)], itertools.count(1)

    def call_all():
        assert get([counter.add.remote() for counter in counters]) == [next(rounds)] * len(counters)
        return homes()

    slow = [node for node in nodes if node.id in call_all()][-1]
    starve(slow, 0.1)
    has_moved = until(lambda: slow.id not in call_all(), 100)
    return differs([has_moved, slow.id not in call_all(), "starts again" in slow.log.read_text()], [True, True, False])


run(main)
