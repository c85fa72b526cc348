# Bug R2: fixed.
"""A worker takes a number from a counter once, and a task takes one for each row. The re-run's cold worker was given
the first row's number, and each row that of the next, in silence."""

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

worker = {}


@ray.remote(num_cpus=0)
class Counter:
    def __init__(self):
        self.count, self.rows = 0, {}

    def next(self):
        self.count += 1
        return self.count

    def file(self, row, number):
        self.rows[row] = number

    def filed(self):
        return self.rows


@ray.remote
def number_rows(counter, count):
    if not worker:
        worker["number"] = ray.get(counter.next.remote())
    numbers = {}
    for row in range(count):
        numbers[row] = ray.get(counter.next.remote())
        ray.get(counter.file.remote(row, numbers[row]))
        time.sleep(0.04)
    return numbers


def main():
    start(3, 1)
    counter = Counter.remote()
    node = NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    get(number_rows.options(scheduling_strategy=node).remote(counter, 0))
    ref = number_rows.options(scheduling_strategy=node).remote(counter, 60)
    node = node_of("tasks", "number_rows")
    wait_until(lambda: len(get(counter.filed.remote())) >= 30)
    kill(node)
    return differs(answer(ref), get(counter.filed.remote()))


run(main)
