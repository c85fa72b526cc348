# Bug S6: open.
# Symptom: "got no answer in 10 s, expected"
"""After a power cut four machines of five come back with their own disks. They cannot tell that no two are old,
so they wait for the fifth, or for `upwell forget`. They should go on by themselves, but cannot do so safely."""

from _tools import *


def main():
    machines = [Machine(n) for n in range(1, 6)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"
    power_off(*machines)
    for machine in machines if CONTROL else machines[:4]:
        machine.start()
    return differs(ask(address, BALANCE, 10), "100")


run(main)
