# Bug C7: fixed.
"""A `deterministic=True` task makes 40 fixed calls, in order, from one helper thread. Its node dies half way. The
first half is applied twice. Each should take effect once."""

from tools.outcomes import *

from concurrent.futures import ThreadPoolExecutor


@ray.remote
class Account:
    def __init__(self):
        self.deposits = 0

    def deposit(self):
        self.deposits += 1

    def count(self):
        return self.deposits


@ray.remote(deterministic=True)
def pay(account):
    def pay_all():
        for _ in range(40):
            ray.get(account.deposit.remote())
            time.sleep(0.1)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(pay_all).result()


def main():
    start(3, 2)
    account = Account.remote()
    ref = pay.remote(account)
    node = node_of("tasks", "pay")
    while get(account.count.remote()) < 20:
        time.sleep(0.05)
    kill(node)
    return differs(outcome(lambda: ray.get(ref) or ray.get(account.count.remote()), 40), 40)


run(main)
