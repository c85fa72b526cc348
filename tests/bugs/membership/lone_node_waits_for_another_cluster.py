# Bug S23: fixed.
"""A cluster of one and a cluster of two are used in turn, with the same key and node IDs. The lone node finds the other
founder's watermarks, and waits for ever for a node that is not of its cluster. Right: it starts."""

from tools.machines import *


def main():
    lone = Machine(1, f"{DIR}/lone")
    address = lone.found("--copies", 1)
    assert ask(address, DEPOSIT) == "100"
    kill_nodes(lone)
    if not CONTROL:
        pair = [Machine(1), Machine(2)]
        form(pair, "--found", "--key-file", KEY)
        kill_nodes(*pair)
    lone.start()
    return differs(ask(address, BALANCE, 15), "100")


run(main)
