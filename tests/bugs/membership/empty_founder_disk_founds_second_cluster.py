# Bug S3: fixed.
"""The founder's disk is replaced, but its key is kept elsewhere, and it is started as ever. It founds a second cluster
at the same address, for good. Right: it rejoins the first, whether that runs or comes back from a power cut."""

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address, balances = form(machines), []
    assert ask(address, DEPOSIT) == "100"
    for stopped in [], others:
        power_off(founder, *stopped)
        if not CONTROL:
            shutil.rmtree(founder.dir)
        founder.start("--key-file", KEY)
        for machine in stopped:
            machine.start()
        wait_until(lambda: is_whole(address, 3), 30)
        balances.append(ask(address, BALANCE))
    return differs(balances, ["100", "100"])


run(main)
