# Bug K3: fixed.
"""A reply's pickle holds a native object, whose own hooks make a pickle that does not load. The actor dies for good. It
should come back."""

import functools

from harness import *
from tools.checkpoints import *


class Amount(int):
    """Its hook is native, as an extension's is."""

    __reduce_ex__ = staticmethod(functools.partial({4: (int, ("none",)), 5: (int, ("none",))}.get))


@ray.remote(checkpoint="pickle_every_call")
class Ledger:
    def open_record(self):
        self.amount = 5 if CONTROL else Amount(5)

    def total(self):
        return self.amount + 0


def main():
    start()
    ledger = Ledger.remote()
    get(ledger.open_record.remote())
    lose("Ledger")
    return differs(answer(ledger.total.remote()), 5)


run(main)
