# Bug O1801: fixed.
"""Power fails on three machines. Two come back with old disks, and the third, which has the only good one, takes a few
seconds more to boot. `upwell forget --all` has the two go on without it at once, and a saved value is lost. Right: it
gives a voter time to start."""

import threading

from tools.loopback_nodes import *


def main():
    nodes = Nodes(3)
    nodes.power_cut()
    for n in 1, 2, 3:
        shutil.copytree(WORK / f"node{n}", WORK / f"old{n}")
        nodes.start(n)
    assert nodes.settled()
    value = nodes.script("print(ray.put('weights').hex())")
    nodes.power_cut()
    for n in 1, 2:
        shutil.rmtree(WORK / f"node{n}")
        shutil.move(WORK / f"old{n}", WORK / f"node{n}")
        nodes.start(n)
    assert until(lambda: "waits for nodes 00000003" in (nodes.status()["waiting"] or ""))
    (boot := threading.Timer(6, nodes.start, [3])).start()
    CONTROL or print(nodes.upwell("forget", "--all"))
    boot.join()
    print(got := last_line(nodes.script(f"print(ray.get(ray.ObjectRef.from_hex({value!r})))", seconds=30)))
    return got != "weights"


run(main)
