# Bug R2: fixed.
"""A task walks a set of 60 plain objects and pays each through an actor. After a node kill many are paid twice. Each
should be paid once, in any order, and get its own receipt."""

from tools.tallies import *


class Invoice:
    def __init__(self, number):
        self.number = number


@ray.remote
class Bank:
    def __init__(self):
        self.numbers = []

    def pay(self, number):
        self.numbers.append(number)
        return f"receipt {number}"

    def paid(self):
        return self.numbers


@ray.remote
def settle(bank):
    receipts = {}
    for invoice in {Invoice(number) for number in range(60)}:
        time.sleep(0.04)
        receipts[invoice.number] = ray.get(bank.pay.remote(invoice.number))
    return sum(receipt == f"receipt {number}" for number, receipt in receipts.items())


def main():
    start()
    bank = Bank.remote()
    ref = settle.remote(bank)
    node = node_of("tasks", "settle")
    wait_until(lambda: len(get(bank.paid.remote())) >= 30)
    kill(node)
    return differs((answer(ref), tally(answer(bank.paid.remote()))), (60, tally(range(60))))


run(main)
