# Bug C2457: fixed.
"""A class's constructor numbers its instances by a global, in the driver. Its other method adds to a global ledger, in
an actor. The changed number makes the actor take all the methods anew, with globals of their own, so acknowledged calls
go to a ledger that the actor never reads. The control makes all the instances first."""

from harness import *

MADE = 0
LEDGER = []


class Payment:
    def __init__(self, amount):
        global MADE
        MADE += 1
        self.number, self.amount = MADE, amount

    def book(self):
        LEDGER.append(self.amount)


@ray.remote
class Bank:
    def pay(self, payment: Payment):
        payment.book()

    def total(self):
        return sum(LEDGER)


def main():
    start(1)
    payments = (Payment(10) for _ in range(5))
    if CONTROL:
        payments = list(payments)
    bank = Bank.remote()
    for payment in payments:
        get(bank.pay.remote(payment))
    return differs(get(bank.total.remote()), 50)


run(main)
