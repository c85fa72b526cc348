# Bug O1802: fixed.
"""Three machines with 160 MB of saved values are to be replaced by three whose disks are too small, and are drained.
The two that hold the last copies are lost meanwhile. Their commands say that they have handed everything over. Right:
those nodes stay, the commands say why, and they fail when the nodes go."""

from concurrent.futures import ThreadPoolExecutor

from tools.loopback_nodes import *


def main():
    nodes = Nodes(3)
    nodes.script("refs = [ray.put(bytes(4 << 20)) for _ in range(40)]", address=nodes.at(1))
    for n in 4, 5, 6:
        (WORK / f"node{n}").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "disk", WORK / f"node{n}"], check=True)
        nodes.start(n)
    nodes.address = nodes.at(*range(1, 7))
    assert nodes.settled()
    with ThreadPoolExecutor() as pool:
        drains = {n: pool.submit(nodes.upwell, "drain", f"{n:08x}") for n in (1, 2, 3)}
        time.sleep(40)  # They speak after 30 s.
        assert (staying := [n for n in drains if nodes.processes[n].poll() is None])
        nodes.kill(*staying)
        print(said := [drains[n].result() for n in staying])
    return len(staying) < 2 or not all(status == 1 and "disks have room" in text for status, text in said)


run(main)
