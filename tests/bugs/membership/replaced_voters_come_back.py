# Bug S2200: fixed.
"""Two nodes of three are killed, and are replaced by empty ones and `upwell resume`. Later the originals are started
again, and go on without the third node, and without the account. They should wait for it."""

from tools.machines import *


def main():
    sh("mount -t tmpfs shm /dev/shm")
    *replaced, late = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    time.sleep(3)
    kill_nodes(*replaced)
    sh(f"mkdir {DIR}/left && mv {DIR}/disk[12] /dev/shm/upwell-*/*-0000000[12] {DIR}/left")
    for machine in replaced:
        machine.join(address)
    assert wait_until(lambda: upwell("resume", "--address", address).returncode == 0, 30)
    assert wait_until(lambda: is_whole(address, 3), 40)
    assert ask(address, DEPOSIT) == "100"

    kill_nodes(*machines)
    sh(f"rm -r {DIR}/disk[12] && mv {DIR}/left/disk[12] {DIR} && mv {DIR}/left/* /dev/shm/upwell-*")
    for machine in replaced:
        machine.start()
    alone = ask(address_of(address, *replaced), BALANCE, 20)
    late.start()
    together = ask(address, BALANCE)
    print(f"the two alone: {alone}", *[f"node {it.number}: {it.last_words()}" for it in machines], sep="\n")
    return differs(together, "100") or "ValueError" in alone


run(main)
