# Bug S14: fixed.
"""A task is given 2.5 million refs as arguments. Its node takes seconds over that, and is declared dead, and so is each
that takes over its shard. Right: the task runs."""

from tools.machines import *

COUNT = 1_000 if CONTROL else 2_500_000


def main():
    start()
    with ray.batch():
        refs = [ray.put(1) for _ in range(COUNT)]
    add = ray.remote(lambda *numbers: sum(numbers))
    return differs(attempt(lambda: ray.get(add.remote(*refs)), 120), COUNT)


run(main)
