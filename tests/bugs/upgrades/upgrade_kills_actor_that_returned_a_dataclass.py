# Bug C2457: fixed.
"""An actor of the second release replies with an instance of a dataclass of its script. After `down`, the upgrade and
`up`, it is dead: such a class now pickles with a stamp, so the reply has another digest. It should go on."""

from tools.operating import *

BEFORE = """
import dataclasses

@dataclasses.dataclass
class Receipt:
    balance: int

@ray.remote
class Account:
    balance = 0
    def deposit(self, amount):
        self.balance += amount
        return Receipt(self.balance)

account = Account.options(name="account", lifetime="detached").remote()
print([ray.get(account.deposit.remote(10)).balance for _ in range(5)][-1])
"""
AFTER = "print(ray.get(ray.get_actor('account').deposit.remote(10)).balance)"


def main():
    cluster = FromSecondRelease().up()
    assert cluster.script(BEFORE) == "50"
    cluster.upgrade()
    return differs(last_line(cluster.script(AFTER, 40)), "60")


run(main)
