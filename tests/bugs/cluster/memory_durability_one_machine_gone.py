# Bug S6: fixed.
"""Every node of five is killed in a cluster with `memory` durability, and one never comes back. Each shard that had a
copy on it waits for an operator, although its other two copies have every record. Right: it goes on by itself."""

from _tools import *


def main():
    *survivors, last = machines = [Machine(n) for n in range(1, 6)]
    address = form(machines, "--durability", "memory")
    saved = ask(address_of(address, last), "print(ray.put(100).hex())")

    kill_nodes(*machines)
    for machine in machines if CONTROL else survivors:
        machine.start()

    got = ask(address_of(address, *survivors), f"print(ray.get(ray.ObjectRef.from_hex({saved!r})))", 20)
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
