# Bug O1210: fixed.
"""Power fails on six machines, and one (no voter) does not come back. `status` says that its shard "has no copy in
reach", though two whole copies are up. For that message docs/troubleshooting.md says: "Start those that it names. If
they are gone for good, `upwell declare-lost NODE`". It names only the dead one. The command is accepted without a word
of warning, and the saved values on the two good disks are gone for good.

Promise: B1; and the command's help: it gives up a shard "that is quarantined or has no copy left". Right answer: it is
refused while a living node has a copy, and points to `forget` (which `--control` runs instead, and which loses
nothing)."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(6)
    gone = next(int(it["id"], 16) for it in nodes.status()["nodes"] if "voter" not in it["roles"])
    value = nodes.script("print(ray.put('weights').hex())", address=nodes.at(gone))
    nodes.power_cut()
    for n in {*range(1, 7)} - {gone}:
        nodes.start(n)
    assert until(lambda: f"node {gone:08x} has no copy in reach" in nodes.upwell("status")[1])
    time.sleep(3)
    print(nodes.upwell("status")[1])
    if not CONTROL:
        print(nodes.upwell("declare-lost", f"{gone:08x}"))
    print(nodes.upwell("forget", f"{gone:08x}"))
    print(got := last_line(nodes.script(f"print(ray.get(ray.ObjectRef.from_hex({value!r}), timeout=20))")))
    return got != "weights"


run(main)
