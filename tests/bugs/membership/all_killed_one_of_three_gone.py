# Bug S6: fixed.
"""All three nodes are killed, and two are started again. They wait for the third, and `upwell forget` is refused.
Right: they name the third, since it may know that copies of their folders have run elsewhere, and go on once it is
forgotten. The command says what that may lose."""

from tools.machines import *


def main():
    first, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    assert ask(address_of(address, first), DEPOSIT) == "100"
    kill_nodes(*machines)
    for machine in machines if CONTROL else others:
        machine.start()
    if not CONTROL:
        assert wait_until(lambda: f"`upwell forget {first.id}`" in upwell("status", "--address", address).stdout, 20)
        forgotten = upwell("forget", first.id, "--address", address)
        assert forgotten.returncode == 0 and "may be lost" in forgotten.stderr, forgotten
    return differs(ask(address, BALANCE), "100")


run(main)
