# Bug O1800: fixed.
"""Power fails on six machines, and one stays away, so its shard waits. A machine that has a copy of that shard is then
sent SIGTERM. It exits at once, as if it had crashed, and hands none of its other shards over. Right: it hands over all
that it can, and says that its folder is still needed."""

from tools.loopback_nodes import *


def main():
    nodes = Nodes(6)
    status = nodes.status()
    gone = next(it["id"] for it in status["nodes"] if "voter" not in it["roles"])
    holder = next(it["backups"][0] for it in status["shards"] if it["home"] == gone)
    nodes.power_cut()
    for n in {*range(1, 7)} - {int(gone)}:
        nodes.start(n)
    assert until(lambda: f"node {gone} has no copy in reach" in nodes.upwell("status")[1])
    assert until(lambda: any(it["primary"] == holder and it["backups"] for it in nodes.status()["shards"]))
    nodes.processes[int(holder)].terminate()
    nodes.processes.pop(int(holder)).wait(60)
    print(log := nodes.log(int(holder))[-1000:])
    return "it has handed over all but its copy of a shard that is down" not in log


run(main)
