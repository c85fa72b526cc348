# Bug R8: fixed.
"""An actor with 1 MB of state hands out jobs from a set of plain objects. After a node kill it is dead for good. It
should go on, and hand out each of the 200 jobs once."""

from tools.tallies import *


class Job:
    def __init__(self, number):
        self.number = number


@ray.remote
class Dispatcher:
    def __init__(self):
        self.costs, self.todo = np.ones(1 << 17), set()

    def add(self, count):
        self.todo.update(Job(number) for number in range(count))

    def take(self):
        return self.todo.pop().number


def main():
    start()
    dispatcher = Dispatcher.remote()
    node = node_of("actors", "Dispatcher")
    dispatcher.add.remote(200)
    jobs = get([dispatcher.take.remote() for _ in range(20)])
    kill(node)
    rest = answer([dispatcher.take.remote() for _ in range(180)])
    return differs(rest if isinstance(rest, str) else len(set(jobs + rest)), 200)


run(main)
