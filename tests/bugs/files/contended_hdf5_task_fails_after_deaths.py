# Bug F1535: fixed.
# It takes a minute or so.
"""Tasks each add one to a count in a shared HDF5 file, and try again while it is locked. Machines die, one at a time,
and return. Now and then a task failed, since it came to changes that it had made before. Right: each file's tasks
return 1 to 3."""

import h5py

from tools.moves import *


@ray.remote
def count(path):
    while True:
        with contextlib.suppress(BlockingIOError), h5py.File(path, "a") as file:
            number = int(file["n"][0]) + 1
            time.sleep(0.3)
            file["n"][0] = number
            return number
        time.sleep(0.2)


def begin(path, machine):
    with h5py.File(path, "w") as file:
        file["n"] = [0]
    return [count.options(**on(machine)).remote(path) for _ in range(3)]


def main():
    machines()
    end, turn = time.monotonic() + 150, 0
    while time.monotonic() < end:
        turn += 1
        groups = [begin(f"{SHARED}/{turn}-{number}.h5", 2) for number in range(8)]
        for machine in () if CONTROL else (2, 3):
            stamps = lambda: [os.stat(f"{SHARED}/{turn}-{number}.h5").st_mtime_ns for number in range(8)]
            before, limit = stamps(), time.monotonic() + 3
            until(lambda: sum(a != b for a, b in zip(before, stamps())) >= 4 or time.monotonic() > limit)
            time.sleep(np.random.uniform(0, 0.4))
            kill_machine(machine), boot(machine)
        for refs in groups:
            if sorted(results := [str(outcome(ref)) for ref in refs]) != list("123"):
                print(f"turn {turn}: {sorted(results)[::-1]}")
                return True
        ready()
    print(f"{turn} turns were right")


run(main)
