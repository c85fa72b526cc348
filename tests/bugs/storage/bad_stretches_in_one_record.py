# Bug S2: fixed.
"""A task's three results are saved as one record. Sixteen bytes go bad on each of three disks, each in a different
result, so every result still has two good copies. After a power cut their shard waits for ever.
Right: all are read."""

from tools.machines import *

SPLIT = """
refs = ray.remote(num_returns=3)(lambda: [letter * 500 for letter in (b"A", b"B", b"C")]).remote()
ray.get(refs), ray.put(0)
print([ref.hex() for ref in refs])
"""


def spoil(machine, value):
    for path in Path(machine.dir, "log").iterdir():
        data = path.read_bytes()
        path.write_bytes(data.replace(value, value[:100] + b"?" * 16 + value[116:]))


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    saved = ask(address, SPLIT)
    power_off(*machines)
    for machine, letter in zip(machines, [] if CONTROL else [b"A", b"B", b"C"]):
        spoil(machine, letter * 500)
    for machine in machines:
        machine.start()
    read = f"print([ray.get(ray.ObjectRef.from_hex(it)).count(letter) for it, letter in zip({saved}, b'ABC')])"
    return differs(ask(address, read, 10), "[500, 500, 500]")


run(main)
