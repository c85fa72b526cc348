# Bug S21: fixed.
"""/dev/shm is emptied while the nodes run, as systemd does when their user logs out. Later all three are killed, and
the two that are started again wait for the third. Right: they have kept their watermarks, and go on."""

from _tools import *


def main():
    sh("mount -t tmpfs shm /dev/shm")
    *survivors, _ = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    assert ask(address, DEPOSIT) == "100"
    if not CONTROL:
        sh("rm -r /dev/shm/upwell-*")
    wait_until(lambda: sum(file.stat().st_size > 0 for file in Path("/dev/shm").glob("upwell-*/*")) == 3, 10)
    kill_nodes(*machines)
    for machine in survivors:
        machine.start()
    return differs(ask(address, BALANCE), "100")


run(main)
