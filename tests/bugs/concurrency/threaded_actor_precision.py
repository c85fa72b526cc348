# Bug K4: fixed.
"""A threaded actor sets mpmath's precision once. After a recovery it computes with 15 digits. It should keep its 30."""

from harness import *
from tools.checkpoints import *


@ray.remote(max_concurrency=4)
class Calculator:
    def __init__(self):
        from mpmath import mp

        mp.dps = 30

    def root(self, number):
        import mpmath

        return str(mpmath.sqrt(number))

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    calculator = Calculator.remote()
    before = get(calculator.root.remote(2))
    keep_busy(calculator)
    lose("Calculator")
    return differs(answer(calculator.root.remote(2)), before)


run(main)
