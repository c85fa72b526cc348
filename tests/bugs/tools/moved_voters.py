"""Moves two voters of three to copies of their folders, and later starts the originals again."""

from tools.machines import *


def loses_work(copy):
    sh("mount -t tmpfs shm /dev/shm")
    *moved, late = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    kill_nodes(*moved)
    sh(f"mkdir {DIR}/left && mv {DIR}/disk[12] /dev/shm/upwell-*/*-0000000[12] {DIR}/left")
    for machine in moved:
        copy(f"{DIR}/left/disk{machine.number}", machine.disk)
        machine.start()
    assert wait_until(lambda: is_whole(address, 3), 30)
    assert ask(address, DEPOSIT) == "100"

    kill_nodes(*machines)
    sh(f"rm -r {DIR}/disk[12] && mv {DIR}/left/disk[12] {DIR} && mv {DIR}/left/* /dev/shm/upwell-*")
    for machine in moved:
        machine.start()
    wait_until(lambda: is_whole(address, 2), 15)
    late.start()
    return differs(ask(address, BALANCE), "100")
