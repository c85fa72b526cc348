# Bug S3: fixed.
"""One bit flips in the founder's `coordinator` folder, and it is restarted with the same command. It founds a second
cluster with the same key and address, and can then never rejoin, even with --join. Right: it rejoins, or refuses to
start and rejoins once it is given --join."""

from pathlib import Path

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = form(machines)
    assert ask(address, DEPOSIT) == "100"

    power_off(founder)
    for path in [] if CONTROL else Path(founder.dir, "coordinator").iterdir():
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
    founder.start()
    everyone = address_of(address, *others, founder)
    if not wait_until(lambda: is_whole(address_of(address, *others), 3), 8):
        power_off(founder)
        founder.join(everyone)
        wait_until(lambda: is_whole(address_of(address, *others), 3), 10)

    got = ask(address, BALANCE, 10)
    members = len(status(address).get("nodes", []))
    print(f"at the cluster's printed address: {members} node(s) and {got!r}, expected 3 and 100")
    return (members, got) != (3, "100")


run(main)
