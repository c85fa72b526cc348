# Bug M6801: open, now and then.
# Symptom: "its puts still wait"
# It needs cgroup v1.
# It takes a minute or so.
"""The nodes' folders are in `tmpfs`, on machines of 300 MB, so they can have no swap file. A script keeps many values
of 28 kB, and the kernel killed a node (M1). Right: no node dies, what does not fit is refused, and there is room soon
after the refs are dropped. But the release waits behind a batch of puts, each of which may wait seconds for room."""

import threading

from tools.small_memory import *


def main():
    machines = [Box(number, 300).small_disk(2000) for number in (1, 2, 3)]
    ray.init(address=address_of(form(machines), *machines))

    refs = []

    def fill():
        with contextlib.suppress(ray.exceptions.OutOfDiskError):
            while len(refs) < (100 if CONTROL else 12_000):
                with ray.batch():
                    refs.extend(ray.put(os.urandom(28_000)) for _ in range(100))

    def count_dead():
        return sum(not machine.is_running() for machine in machines)

    (filler := threading.Thread(target=fill, daemon=True)).start()
    wait_until(lambda: count_dead() or not filler.is_alive(), 60)
    print(count_dead(), "nodes have died")
    if count_dead() or differs(len(answer(refs[0])), 28_000):
        return True
    refs.clear()
    has_room = wait_until(lambda: attempt(lambda: len(get(ray.put(bytes(28_000)))), 10) == 28_000, 30)
    if not has_room and filler.is_alive() and not count_dead():
        print("its puts still wait")
    return differs(has_room, True)


run(main)
