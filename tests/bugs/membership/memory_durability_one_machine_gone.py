# Bug S6: fixed.
"""Every node is killed in a cluster with `memory` durability, and one that does not vote never comes back. Its shard
waits for an operator, although its other two copies have every record. Right: it goes on by itself."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in range(1, 7)]
    address = address_of(form(machines, "--durability", "memory"), *machines)
    voters = [node["id"] for node in status(address)["nodes"] if "voter" in node["roles"]]
    [last] = [machine for machine in machines if machine.id not in voters]
    survivors = [machine for machine in machines if machine is not last]
    saved = ask(address_of(address, last), "print(ray.put(100).hex())")

    kill_nodes(*machines)
    for machine in machines if CONTROL else survivors:
        machine.start()

    got = ask(address_of(address, *survivors), f"print(ray.get(ray.ObjectRef.from_hex({saved!r})))", 20)
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
