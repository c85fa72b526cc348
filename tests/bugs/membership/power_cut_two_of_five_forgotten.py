# Bug S60: fixed.
"""Power fails on five machines, and two never come back. The operator forgets each in turn, as `upwell status`
says. The first command is refused, and shards go on waiting for that node. Right: the cluster goes on."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in range(1, 6)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"
    power_off(*machines)
    for machine in machines[:3]:
        machine.start()
    codes = [upwell("forget", machine.id, "--address", address).returncode for machine in machines[3:]]
    is_well = bool(wait_until(lambda: is_whole(address, 3), 20))
    return differs((codes, is_well, ask(address, BALANCE, 10)), ([0, 0], True, "100"))


run(main)
