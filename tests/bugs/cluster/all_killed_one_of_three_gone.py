# Bug S6: fixed.
"""All three nodes are killed, and two are started again. They wait for the third, or for `upwell forget`.
Right: they go on by themselves, since their machines stayed up and know that the disks have lost nothing."""

from _tools import *


def main():
    first, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    assert ask(address_of(address, first), DEPOSIT) == "100"
    kill_nodes(*machines)
    for machine in machines if CONTROL else others:
        machine.start()
    return differs(ask(address, BALANCE), "100")


run(main)
