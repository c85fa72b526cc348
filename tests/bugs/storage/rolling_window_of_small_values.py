# Bug S1208: fixed.
# It needs spare cores.
"""A script keeps only its latest 5,000 frames of 25 kB, which is 125 MB, on three 500 MB disks. It gets OutOfDiskError.
Right: it runs to the end, as it does with a tenth as many frames of ten times the size."""

import collections

from tools.machines import *

SIZE, KEPT, TOTAL = (250_000, 500, 2_500) if CONTROL else (25_000, 5_000, 25_000)


def main():
    machines = [Machine(n).small_disk(500) for n in (1, 2, 3)]
    connect(form(machines), machines[0])
    window = collections.deque(maxlen=KEPT)

    def stream():
        for _ in range(TOTAL):
            window.append(ray.put(bytes(SIZE)))
        return "done"

    ending = attempt(stream, 150)
    got = attempt(lambda: len(ray.get(window[0])), 15)
    running = sum(machine.is_running() for machine in machines)
    print(f"the stream ended with {ending!r}; {running} nodes run; oldest frame: {got!r}, expected {SIZE}")
    return (ending, got, running) != ("done", SIZE, 3)


run(main)
