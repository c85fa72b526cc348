# Bug S6: fixed.
"""Power fails on five machines, and one never comes back. The other four have every record, and wait for the fifth
for ever. Right: they carry on, by themselves or at the latest after `upwell forget`."""

from tools.machines import *


def main():
    *survivors, last = machines = [Machine(n) for n in range(1, 6)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    for machine in machines if CONTROL else survivors:
        machine.start()

    got = ask(address, BALANCE, 15)
    if got != "100":
        assert "waits for these voters" in open(survivors[0].log).read()
        forget = upwell("forget", last.id, "--address", address)
        print("upwell forget:", (forget.stdout + forget.stderr).strip())
        got = ask(address, BALANCE, 10)
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
