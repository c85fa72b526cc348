# Bug K3: fixed.
"""A library's record loads only once it has been filled in. A reply's pickle holds an empty one, and the actor dies for
good. It should come back with its records."""

from harness import *
from tools.checkpoints import *

module(
    "records",
    """
    class Record:
        def __init__(self, amount=None):
            self.amount = amount

        def __reduce__(self):
            return parse, (str(self.amount),)


    def parse(text):
        return Record(int(text))
""",
)
import records


@ray.remote(checkpoint="pickle_every_call")
class Ledger:
    def __init__(self):
        self.records = [records.Record(5)]

    def open_record(self):
        self.records.append(records.Record())

    def amounts(self):
        return [record.amount for record in self.records]


def main():
    start()
    ledger = Ledger.remote()
    get(ledger.open_record.remote())
    lose("Ledger")
    return differs(answer(ledger.amounts.remote()), [5, None])


run(main)
