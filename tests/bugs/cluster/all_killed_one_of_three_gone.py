# Bug S6: fixed.
"""Three nodes are killed and backed up. Two start again, and wait for the third, but `upwell forget` is refused.
Right: they name the third, since it may know that copies of their folders have run elsewhere, and go on once it is
forgotten. The command says what that may lose."""

from _tools import *


def main():
    first, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    assert ask(address_of(address, first), DEPOSIT) == "100"
    kill_nodes(*machines)
    sh(f"mkdir {DIR}/backup && cp -a {DIR}/disk? {DIR}/backup")
    for machine in machines if CONTROL else others:
        machine.start()
    if not CONTROL:
        assert wait_until(lambda: f"`upwell forget {first.id}`" in upwell("status", "--address", address).stdout, 20)
        forgotten = upwell("forget", first.id, "--address", address)
        assert forgotten.returncode == 0 and "may be lost" in forgotten.stderr, forgotten
    return differs(ask(address, BALANCE), "100")


run(main)
