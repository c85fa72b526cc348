# Bug S24: fixed.
"""Two nodes of three are moved by an incremental copy onto an earlier backup. Later the originals are started again,
while the third node is late. They must wait for it."""

from tools.machines import *


def update():
    """As `rsync -a --delete` does, it skips the files that have not changed."""
    sh(f"mkdir -p {DIR}/backup && cp -au {DIR}/disk[123] {DIR}/backup")
    sh(f"cd {DIR}/backup && find . -type f | while read it; do [ -e ../$it ] || rm $it; done")


def main():
    sh("mount -t tmpfs shm /dev/shm")
    *moved, late = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    time.sleep(3)
    if not CONTROL:
        [it.process.send_signal(signal.SIGSTOP) for it in machines]
        update()
        [it.process.send_signal(signal.SIGCONT) for it in machines]
    time.sleep(5)
    assert wait_until(lambda: is_whole(address, 3), 30)

    kill_nodes(*moved)
    update()
    sh(f"mkdir {DIR}/left && mv {DIR}/disk[12] /dev/shm/upwell-*/*-0000000[12] {DIR}/left")
    sh(f"mv {DIR}/backup/disk[12] {DIR}")
    for machine in moved:
        machine.start()
    assert wait_until(lambda: is_whole(address, 3), 30)
    assert ask(address, DEPOSIT) == "100"

    kill_nodes(*machines)
    sh(f"rm -r {DIR}/disk[12] && mv {DIR}/left/disk[12] {DIR} && mv {DIR}/left/* /dev/shm/upwell-*")
    for machine in moved:
        machine.start()
    alone = ask(address_of(address, *moved), BALANCE, 20)
    late.start()
    together = ask(address, BALANCE)
    print(f"the two alone: {alone}", *[f"node {it.number}: {it.last_words()}" for it in machines], sep="\n")
    return differs(together, "100") or "ValueError" in alone


run(main)
