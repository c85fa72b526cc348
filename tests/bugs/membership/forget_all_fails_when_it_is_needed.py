# Bug O1213: fixed.
"""After a power cut one voter of four stays away, and the cluster waits for it. `upwell forget --all`, which
operating.md offers to "stop waiting for one that is gone", fails with "no node of the cluster answers with a view of
it", and the cluster goes on waiting. `--control` names the node.

Promise: E1."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(4)
    nodes.power_cut()
    for n in 1, 2, 3:
        nodes.start(n)
    assert until(lambda: "waits for nodes 00000004" in (nodes.status()["waiting"] or ""))
    print(said := nodes.upwell("forget", "00000004" if CONTROL else "--all"))
    return said[0] != 0


run(main)
