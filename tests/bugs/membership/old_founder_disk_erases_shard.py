# Bug S1: fixed.
"""After a power cut the founder boots first, from a disk image taken before the others had joined. The other two
have their own disks. The founder's old log wins and their good copies are erased. Right: it catches up, and the
account still has its 100."""

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = founder.found()
    time.sleep(2)
    sh(f"cp -a {founder.dir} {DIR}/image")
    for machine in others:
        machine.join(address)
    assert wait_until(lambda: is_whole(address, 3), 60)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    if not CONTROL:
        sh(f"rm -r {founder.dir} && cp -a {DIR}/image {founder.dir}")
    founder.join(address)  # as docs/operating.md says, for every start after its first
    time.sleep(4)
    for machine in others:
        machine.start()
    wait_until(lambda: is_whole(address, 3), 20)

    got = ask(address_of(address, *machines), BALANCE)
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
