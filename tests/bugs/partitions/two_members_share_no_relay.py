# Bug N1608: fixed.
# It takes a minute or so.
"""Of five nodes, one reaches only the leader, and another all but the leader and that one. A task that the second sends
to the first waits for as long as that lasts. It should end, since it may run anywhere."""

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from tools.routed_hosts import *


def main():
    hosts = form(5)
    leader = with_role(hosts, "leader")[0]
    sender, *others, lonely = [host for host in hosts if host is not leader]
    ray.init(address=sender.endpoint)
    node = next(node["NodeID"] for node in ray.nodes() if f"m{lonely.number}" in node["Resources"])
    task = ray.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))(lambda: "done")
    assert get(task.remote()) == "done"
    with cut([lonely], [sender, *others]), rules("") if CONTROL else cut([sender], [leader]):
        time.sleep(8)
        got = attempt(lambda: ray.get(task.remote()), 35)
        print(f"got {got}; the nodes are", *(node["state"] for node in status(hosts)["nodes"]))
    return got != "done"


run(main)
