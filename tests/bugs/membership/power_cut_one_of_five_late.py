# Bug S6: fixed.
"""After a power cut four machines of five come back, and the last is late. Right: they name it and answer nothing,
since it may have the only good disk. Once it is back they go on by themselves, and nothing is lost."""

from tools.machines import *


def main():
    *others, late = machines = [Machine(n) for n in range(1, 6)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"
    power_off(*machines)
    for machine in others:
        machine.start()

    assert wait_until(lambda: f"`upwell forget {late.id}`" in upwell("status", "--address", address).stdout, 30)
    meanwhile = ask(address, BALANCE, 3)
    late.start()
    return differs([meanwhile, ask(address, BALANCE)], ["no answer in 3 s", "100"])


run(main)
