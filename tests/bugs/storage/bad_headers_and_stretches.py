# Bug S2: fixed.
"""As in bad_stretches_in_one_record.py, but the checksum of the record's frame goes bad too, on all three disks. Every
result still has two good copies, yet their shard waits for a backup. Right: they are all read."""

from tools.machines import *

SPLIT = """
refs = ray.remote(num_returns=3)(lambda: [letter * 500 for letter in (b"A", b"B", b"C")]).remote()
ray.get(refs), ray.put(0)
print([ref.hex() for ref in refs])
"""


def spoil(machine, value):
    for path in Path(machine.dir, "log").iterdir():
        data = bytearray(path.read_bytes())
        while (at := data.find(value)) >= 0:
            data[at + 100 : at + 116] = b"?" * 16
            frame = data.rfind(b"UPWL", 0, at)
            if not CONTROL:
                data[frame + 4 : frame + 12] = b"?" * 8
        path.write_bytes(data)


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    saved = ask(address, SPLIT)
    power_off(*machines)
    for machine, letter in zip(machines, [b"A", b"B", b"C"]):
        spoil(machine, letter * 500)
    for machine in machines:
        machine.start()
    read = f"print([ray.get(ray.ObjectRef.from_hex(it)).count(letter) for it, letter in zip({saved}, b'ABC')])"
    return differs(ask(address, read, 10), "[500, 500, 500]")


run(main)
