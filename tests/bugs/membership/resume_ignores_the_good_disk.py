# Bug S1202: fixed.
"""Three nodes of four stop at the same instant, and the leader is left. It notices one of them first, and proposes its
death, which no majority hears. That node comes back with its disk whole, and the other two with empty ones. After the
`upwell resume` that `status` asks for, the shard that the three kept is lost for good, though every record of it is on
a disk that is present.

Promise: D33; operating.md: `resume` loses only "whatever is newer than the disks that are present". Right answer: the
value is read. `--control` keeps the disk of another of the three."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(4)
    status = nodes.status()
    leader = next(it["id"] for it in status["nodes"] if "leader" in it["roles"])
    shard = next(it for it in status["shards"] if leader not in [it["home"], *it["backups"]])
    first, second, third = map(int, [shard["home"], *shard["backups"]])
    value = nodes.script("print(ray.put('weights').hex())", address=nodes.at(first))
    for n in first, second, third:
        nodes.processes[n].send_signal(signal.SIGSTOP)
    nodes.kill(first)
    time.sleep(0.2)
    nodes.kill(second, third)
    for n in first if CONTROL else second, third:
        shutil.rmtree(WORK / f"node{n}")
    for n in first, second, third:
        nodes.start(n)
    assert until(lambda: "upwell resume" in (nodes.status()["waiting"] or ""))
    time.sleep(3)
    print(nodes.upwell("resume"))
    time.sleep(3)
    print(got := last_line(nodes.script(f"print(ray.get(ray.ObjectRef.from_hex({value!r}), timeout=20))")))
    return got != "weights"


run(main)
