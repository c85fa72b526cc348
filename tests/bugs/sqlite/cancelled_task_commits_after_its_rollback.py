# Bug R283: fixed.
"""A task is cancelled, and its handler has rolled back. Its node dies before it ends. Its replay went on to commit."""

from tools.placement import *


@ray.remote(num_cpus=0)
class Book:
    def __init__(self):
        self.lines = []

    def add(self, *lines):
        self.lines += lines
        return self.lines


@ray.remote(num_cpus=0)
def work(book):
    ray.get(book.add.remote("begin"))
    try:
        for _ in range(50):
            time.sleep(0.1)
    except KeyboardInterrupt:
        ray.get(book.add.remote("rollback"))
        time.sleep(2)  # The rest of its cleaning up.
        raise
    ray.get(book.add.remote("commit"))
    return "committed"


def main():
    start(3, 2)
    node = another_node()
    book = Book.options(scheduling_strategy=on(here())).remote()
    task = work.options(scheduling_strategy=on(node)).remote(book)
    assert until(lambda: get(book.add.remote()))
    time.sleep(0.5)
    ray.cancel(task)
    assert until(lambda: "rollback" in get(book.add.remote()))
    time.sleep(0.3)
    kill(node)
    result = answer(task, 30)
    return differs(("Cancelled" in result or result, get(book.add.remote())), (True, ["begin", "rollback"]))


run(main)
