# Bug S6: open.
# Symptom: "got no answer in 15 s, expected"
"""After a power cut two machines of three come back with their own disks. They cannot tell that neither disk is old, so
they wait for the third, or for `upwell forget`. They should go on by themselves, but cannot do so safely."""

from _tools import *


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"
    power_off(*machines)
    for machine in machines if CONTROL else machines[:2]:
        machine.start()
    return differs(ask(address, BALANCE, 15), "100")


run(main)
