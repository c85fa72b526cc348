# Bug O1210: fixed.
"""Power fails on six machines, and one does not come back, so its shard waits. The operator retires the two other
machines that have that shard's copies. Each `upwell drain` says "has handed everything over" and exits with 0, though
the copies were handed to nobody. Once those disks are wiped, as after any drain, the saved value is gone. (With
`--copies 2`, or two machines away, the first drain does it.)

Promise: D18, B1; "A node that cannot be spared stays". Right answer: the drain of the last copy is refused, or waits.
`--control` runs `upwell forget` before the drains, not after."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(6)
    status = nodes.status()
    gone = next(it["id"] for it in status["nodes"] if "voter" not in it["roles"])
    holders = next(it["backups"] for it in status["shards"] if it["home"] == gone)
    value = nodes.script("print(ray.put('weights').hex())", address=nodes.at(int(gone)))
    nodes.power_cut()
    for n in {*range(1, 7)} - {int(gone)}:
        nodes.start(n)
    assert until(lambda: f"node {gone} has no copy in reach" in nodes.upwell("status")[1])
    time.sleep(3)
    if CONTROL:
        print(nodes.upwell("forget", gone))
    for holder in holders:
        print(said := nodes.upwell("drain", holder, seconds=40))
        if said[0] == 0:
            nodes.processes.pop(int(holder)).wait()
            shutil.rmtree(WORK / f"node{int(holder)}")
            nodes.upwell("forget", holder)
    print(nodes.upwell("forget", gone))
    print(got := last_line(nodes.script(f"print(ray.get(ray.ObjectRef.from_hex({value!r})))", seconds=20)))
    return got != "weights"


run(main)
