# Bug A2: fixed.
"""An actor's method draws a random amount, pays it to another actor and waits for a slow task. Its worker is killed
three times during that wait. The method is given another draw, pays again, and forgets the first payment. Right: the
two actors agree on one payment."""

from tools.crashes import *


@ray.remote
def settle():
    time.sleep(12)


@ray.remote
class Payer:
    def __init__(self):
        self.paid = []

    def pay(self, payee):
        self.paid.append(int(np.random.default_rng().integers(10**6)))
        ray.get(payee.add.remote(self.paid[-1]))
        ray.get(settle.remote())
        return self.paid


def main():
    start()
    payer, payee = Payer.remote(), Tally.remote()
    ref = payer.pay.remote(payee)
    wait_for(lambda: get(payee.all.remote()))
    for _ in range(3):
        time.sleep(2)
        crash_worker_of("Payer", unless=lambda: has_ended(ref))
    paid, received = outcome(ref), get(payee.all.remote())
    print(f"the payee got {received}, expected what the payer says that it paid: {paid}")
    return paid != received


run(main)
