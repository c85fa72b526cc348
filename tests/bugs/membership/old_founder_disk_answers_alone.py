# Bug S1: fixed.
"""After a power cut the founder boots first, from its first disk, and a new machine joins it. Until another comes back
they answer a new script as an empty cluster. Right: it waits for the true one, and finds its account."""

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
    founder.join(address)
    Machine(4).join(address)
    threading.Timer(5 if CONTROL else 60, lambda: [machine.start() for machine in others]).start()
    return differs(ask(address, BALANCE, 120), "100")


run(main)
