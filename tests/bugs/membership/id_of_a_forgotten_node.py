# Bug S6: fixed.
"""A script on one machine of four writes down an ID. The machine dies, and is forgotten. `ObjectRef.from_hex` then says
that the cluster has never had that node, although its shard lives on. Right: the value is read."""

from tools.machines import *


def main():
    *survivors, last = machines = [Machine(n) for n in range(1, 5)]
    address = form(machines)
    saved = ask(address_of(address, last), "print(ray.put(100).hex())")
    assert saved.startswith(last.id)

    address = address_of(address, *survivors)
    power_off(last)
    if not CONTROL:
        assert wait_until(lambda: upwell("forget", last.id, "--address", address).returncode == 0, 60)

    got = ask(address, f"print(ray.get(ray.ObjectRef.from_hex({saved!r})))")
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
