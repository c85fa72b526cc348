# Bug S24: fixed.
"""Two nodes of three are killed, and go on from copies of their folders on other machines. Later all are down, and the
first two machines, which never rebooted, start their nodes again. Their watermarks are as old as their folders, so
they go on without the third, and the account is gone. Right: they wait for it."""

from tools.machines import *


def main():
    sh("mount -t tmpfs shm /dev/shm")
    *moved, late = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    kill_nodes(*moved)
    sh(f"mkdir {DIR}/left && cp -a {DIR}/disk[12] {DIR}/left && mv /dev/shm/upwell-*/*-0000000[12] {DIR}/left")
    for machine in moved:
        machine.start()
    assert wait_until(lambda: is_whole(address, 3), 30)
    assert ask(address, DEPOSIT) == "100"

    kill_nodes(*machines)
    for n in [1] if CONTROL else [1, 2]:
        sh(f"rm -r {DIR}/disk{n} && mv {DIR}/left/disk{n} {DIR} && mv {DIR}/left/*-0000000{n} /dev/shm/upwell-*")
    for machine in moved:
        machine.start()
    wait_until(lambda: is_whole(address, 2), 15)
    late.start()
    return differs(ask(address, BALANCE), "100")


run(main)
