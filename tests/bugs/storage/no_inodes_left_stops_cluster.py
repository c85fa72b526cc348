# Bug S8: fixed.
"""A program puts 100 kB values on disks that run out of inodes before bytes, as those made with `mkfs.ext4 -T
largefile` do. Every node exits, and none can start again. Right: `put` goes on or raises OutOfDiskError, and what
was saved stays readable."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    for machine in machines:
        sh(f"mount -t tmpfs -o size=1000m,nr_inodes={100_000 if CONTROL else 1000},mode=700 disk {machine.disk}")
    connect(form(machines), machines[0])
    refs = []
    print(
        "puts ended with:",
        attempt(lambda: [refs.append(ray.put(bytes([i % 256]) * 100_000)) for i in range(1200)] and "all done", 12),
    )
    exited = [machine for machine in machines if not machine.is_running()]
    for machine in exited:
        print(machine.last_words())
        machine.start()
    time.sleep(2)

    got = attempt(lambda: sum(ray.get(refs[i]) == bytes([i]) * 100_000 for i in range(100)), 12)
    print(
        f"{len(exited)} nodes exited, {sum(not it.is_running() for it in machines)} after a restart; values "
        f"read: {got}, expected 100"
    )
    return got != 100


run(main)
