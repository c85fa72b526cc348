# Bug F3: fixed.
"""An actor keeps a balance in a file. Its worker dies after a call has rewritten the file, and before it answers.
The re-run reads its own write. Right: three deposits of 10 make 30, as when the whole node dies."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Account:
    def __init__(self, path):
        self.path = path

    def deposit(self, amount):
        balance = int(self.path.read_text()) + amount
        self.path.write_text(str(balance))
        if balance == 20:
            pause()
        return balance


def main():
    start()
    path = folder("bank") / "balance"
    path.write_text("0")
    account = Account.remote(path)
    replies = [account.deposit.remote(10) for _ in range(3)]
    pause.kill_worker()
    return differs("balances", outcome(replies), [10, 20, 30])


run(main)
