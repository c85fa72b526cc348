# Bug S6: fixed.
"""After a power cut two machines of three come back, and the last is late. Right: they name it and answer nothing,
since it may have the only good disk. Here it does. Once it is back they go on by themselves, and nothing is lost."""

from tools.machines import *


def main():
    late, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    power_off(*machines)
    sh(f"mkdir {DIR}/old && cp -a {DIR}/disk[23] {DIR}/old")
    for machine in machines:
        machine.start()
    assert wait_until(lambda: is_whole(address, 3), 30)
    assert ask(address, DEPOSIT) == "100"
    assert wait_until(lambda: is_whole(address, 3), 30)
    power_off(*machines)
    sh(f"for n in 2 3; do rm -r {DIR}/disk$n/upwell/log && mv {DIR}/old/disk$n/upwell/log {DIR}/disk$n/upwell; done")
    for machine in others:
        machine.start()

    assert wait_until(lambda: f"`upwell forget {late.id}`" in upwell("status", "--address", address).stdout, 30)
    meanwhile = ask(address, BALANCE, 3)
    late.start()
    return differs([meanwhile, ask(address, BALANCE)], ["no answer in 3 s", "100"])


run(main)
