# Bug K4: fixed.
"""An installed library keeps a table of 200 rates in a global, and the actor changes one in the middle. After a
recovery the old rate is back. The change should stay."""

from harness import *
from tools.checkpoints import *

module(
    "tariffs",
    """
    _rates = {code: 1.0 for code in range(200)}


    def set_rate(code, rate):
        _rates[code] = rate


    def price(code, amount):
        return _rates[code] * amount
""",
)
import tariffs


@ray.remote
class Till:
    def set_rate(self, code, rate):
        tariffs.set_rate(code, rate)

    def price(self, code, amount):
        return tariffs.price(code, amount)

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    till = Till.remote()
    get(till.set_rate.remote(100, 2.5))
    keep_busy(till)
    lose("Till")
    return differs(answer(till.price.remote(100, 10)), 25.0)


run(main)
