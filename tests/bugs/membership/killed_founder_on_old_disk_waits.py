# Bug S1: fixed.
"""Every node is killed, and the founder is started first, on its first disk. Until another comes back it answers a new
script as an empty cluster. Right: it waits for the true one, and the script finds its account."""

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = founder.found()
    assert wait_until(lambda: status(address).get("nodes"), 30)
    sh(f"cp -a {founder.dir} {DIR}/image")
    for machine in others:
        machine.join(address)
    assert wait_until(lambda: is_whole(address, 3), 60)
    assert ask(address, DEPOSIT) == "100"

    kill_nodes(*machines)
    if not CONTROL:
        sh(f"rm -r {founder.dir} && cp -a {DIR}/image {founder.dir}")
    founder.start()
    Machine(4).join(address)
    threading.Timer(5, lambda: [machine.start() for machine in others]).start()
    return differs(ask(address, BALANCE), "100")


run(main)
