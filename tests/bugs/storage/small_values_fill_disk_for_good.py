# Bug S8: fixed.
"""A program puts 20 kB values until the cluster's three 700 MB disks are full. The nodes exit, and exit again at
every restart, so all that was saved is out of reach. Right: `put` raises OutOfDiskError, and what was saved stays
readable."""

from tools.machines import *


def value(i):
    return i.to_bytes(4, "big") * (250_000 if CONTROL else 5_000)


def main():
    machines = [Machine(n).small_disk(700) for n in (1, 2, 3)]
    address = form(machines)
    connect(address, machines[0])
    refs = []

    def fill():
        while True:
            refs.append(ray.put(value(len(refs))))

    threading.Thread(target=lambda: print("put ended with", attempt(fill, 200)), daemon=True).start()
    while (count := len(refs), time.sleep(4)) and len(refs) > count:
        pass
    exited = [machine for machine in machines if not machine.is_running()]
    print(
        f"{len(refs)} puts returned, and {len(exited)} nodes exited:", *[machine.last_words() for machine in exited[:1]]
    )
    for machine in exited:
        machine.start()

    got = attempt(lambda: sum(ray.get(refs[i]) == value(i) for i in range(100)), 15)
    print(
        f"{len(exited)} nodes exited, {sum(not it.is_running() for it in machines)} after a restart; values "
        f"read: {got}, expected 100"
    )
    return got != 100


run(main)
