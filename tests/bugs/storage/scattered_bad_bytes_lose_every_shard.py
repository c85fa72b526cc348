# Bug S2: fixed.
"""Over time a few bytes go bad on each of three disks, each in a different value, so every value still has two good
copies. Nothing notices until a power cut. Then every shard is lost for good. Right: all the values are read."""

from pathlib import Path

from tools.machines import *


def spoil(machine, value):
    for path in Path(machine.dir).rglob("*"):
        if path.is_file() and (offset := path.read_bytes().find(value)) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset + 100)
                file.write(b"?" * 16)  # more than a frame can repair by itself


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    values = [letter * 500 for letter in (b"A", b"B", b"C")]
    saved = [
        ask(address_of(address, machine), f"print(ray.put({value}).hex()); ray.put(bytes(20_000))")
        for machine, value in zip(machines, values)
    ]
    time.sleep(1)
    for machine, value in zip(machines, values[:1] if CONTROL else values):
        spoil(machine, value)
    time.sleep(3)

    power_off(*machines)
    for machine in machines:
        machine.start()

    got = ask(address, f"print([len(ray.get(ray.ObjectRef.from_hex(it))) for it in {saved}])", 15)
    print(
        f"{sum(shard['lost'] for shard in status(address).get('shards', []))} shards lost; got {got!r}, "
        f"expected [500, 500, 500]"
    )
    return got != "[500, 500, 500]"


run(main)
