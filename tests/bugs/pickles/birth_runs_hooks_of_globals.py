# Bug K7: fixed.
"""With no fault and no pickle, an actor's globals are pickled as it begins, to measure them. That runs a hook
which empties a live table. The table should stay as it is."""

from harness import *
from tools.checkpoints import *

module(
    "tables",
    """
    class Table(dict):
        def __reduce__(self):
            rows = dict(self)
            self.clear()
            return Table, (rows,)

    PRICES = Table(tea=3)
    """,
    folder="own",
)
import tables


@ray.remote
class Shop:
    def price(self):
        return tables.PRICES.get("tea")


def main():
    start()
    return differs(answer(Shop.remote().price.remote()), 3)


run(main)
