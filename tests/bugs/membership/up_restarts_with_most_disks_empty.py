# Bug S420: fixed.
"""Two nodes of three lose their disks. The third cannot show that its own is the latest, and waits for an operator.
Right: `upwell up` has every node before it, and needs none."""

from tools.machines import *


def main():
    address = up(3, 1)
    assert ask(address, DEPOSIT) == "100"
    cli("down")
    if not CONTROL:
        sh(f"rm -r {DIR}/node-1 {DIR}/node-2")
    cli("up")
    return differs(ask(address, BALANCE), "100")


run(main)
