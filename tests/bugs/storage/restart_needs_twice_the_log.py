# Bug S8: fixed.
"""A healthy cluster holds 200 MB of 20 kB values, and each disk has 180 MB free, which `upwell status` does not call
full. After a power cut each node fills its disk and exits, at every start. Right: the nodes come back, and the
values are read."""

from tools.machines import *


def main():
    machines = [Machine(n).small_disk(1000) for n in (1, 2, 3)]
    address = form(machines)
    connect(address, machines[0])
    refs = [ray.put(i.to_bytes(4, "big") * 5_000) for i in range(10_000)]
    time.sleep(6)
    for machine in [] if CONTROL else machines:
        sh(f"fallocate -l {shutil.disk_usage(machine.disk).free - 180_000_000} {machine.disk}/other_program.log")
    time.sleep(1)
    assert all(machine.is_running() for machine in machines) and get(ray.put(b"x" * 1_000_000))

    power_off(*machines)
    for _ in range(2):
        for machine in machines:
            machine.is_running() or machine.start()
        time.sleep(4)

    got = attempt(lambda: sum(ray.get(refs[i]) == i.to_bytes(4, "big") * 5_000 for i in range(0, 10_000, 100)), 15)
    print(*{machine.last_words() for machine in machines if not machine.is_running()}, sep="\n")
    print(f"{sum(machine.is_running() for machine in machines)} nodes run; values read: {got}, expected 100")
    return got != 100


run(main)
