# Bug S1: fixed.
"""A script outlives a power cut, after which the founder boots first, from its first disk, and is told to go on with a
new machine. The script goes back to the founder, which has never heard of it. Right: it waits for the true cluster, and
its actor still has its 100."""

from tools.machines import *


@ray.remote
class Account:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = founder.found()
    time.sleep(2)
    sh(f"cp -a {founder.dir} {DIR}/image")
    for machine in others:
        machine.join(address)
    assert wait_until(lambda: is_whole(address, 3), 60)
    connect(address, founder)
    account = Account.remote()
    assert get([account.add.remote(1) for _ in range(100)])[-1] == 100

    power_off(*machines)
    if not CONTROL:
        sh(f"rm -r {founder.dir} && cp -a {DIR}/image {founder.dir}")
    founder.join(address)
    newcomer = Machine(4).join(address)
    assert CONTROL or upwell("resume", "--address", address).returncode == 0
    assert CONTROL or wait_until(lambda: is_whole(address_of(address, newcomer), 2), 30)
    threading.Timer(6, lambda: [machine.start() for machine in others]).start()
    return differs(attempt(lambda: ray.get(account.add.remote(0)), 50), 100)


run(main)
