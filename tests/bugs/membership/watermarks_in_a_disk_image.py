# Bug S22: fixed.
"""/dev/shm is a plain folder, as in a chroot, so an image of a machine's disk has its watermarks. After a power cut two
machines boot from old images, are sure of them, and go on without the third. Right: they wait, and nothing is lost."""

from tools.machines import *


def main():
    sh(f"mkdir {DIR}/shm && mount --bind {DIR}/shm /dev/shm")
    *old, late = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    for machine in old:
        machine.process.send_signal(signal.SIGSTOP)
    sh(f"mkdir {DIR}/image && cp -a {DIR}/shm {DIR}/disk[12] {DIR}/image")
    for machine in old:
        machine.process.send_signal(signal.SIGCONT)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    sh(f"cd /proc/sys/kernel/random && cat uuid > {DIR}/boot && mount --bind {DIR}/boot boot_id")
    if not CONTROL:
        sh(f"rm -r {DIR}/disk[12] && cp -a {DIR}/image/* {DIR}")
    for machine in old:
        machine.start()
    wait_until(lambda: is_whole(address, 2), 5)
    late.start()
    return differs(ask(address, BALANCE), "100")


run(main)
