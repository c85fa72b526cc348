# Bug A2: fixed.
"""A task draws an amount, pays it to an actor, and then crashes on that amount every time. It may fail, but it must
not return another amount than the one that was paid."""

import secrets

from tools.crashes import *


@ray.remote
def pay(payee, first):
    amount = secrets.randbelow(10**9)
    ray.get(payee.add.remote(amount))
    with ray.unrecorded():
        if not os.path.lexists(first):
            os.symlink(str(amount), first)
        if os.readlink(first) == str(amount) and not CONTROL:
            os._exit(1)  # as a bug in C that this amount meets would
    return [amount]


def main():
    start()
    payee = Tally.remote()
    paid, received = outcome(pay.remote(payee, f"{DIR}/first")), get(payee.all.remote())
    print(f"the payee got {received}, expected what the task says that it paid: {paid}")
    return len(received) != 1 or not (paid == received or str(paid).startswith("WorkerCrashedError"))


run(main)
