# Bug N1608: fixed.
# It takes a minute or so.
"""One node of 24 loses its links to all but the voters. Its shard saves nothing for over a minute, so its actor neither
answers nor moves. It should answer within seconds."""

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from tools.routed_hosts import *


@ray.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    hosts = form_in_order(24)
    victim, voters = hosts[17], with_role(hosts, "voter")
    ray.init(address=voters[0].endpoint)
    node = next(node["NodeID"] for node in ray.nodes() if f"m{victim.number}" in node["Resources"])
    counter = Counter.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote()
    assert get(counter.add.remote()) == 1
    with cut([victim], [host for host in hosts if CONTROL or host not in voters]):
        began = time.time()
        got = attempt(lambda: ray.get(counter.add.remote()), 75)
        state = next(node["state"] for node in status(voters)["nodes"] if node["id"] == victim.id)
    print(f"got {got}, expected 2, after {time.time() - began:.0f} s; the node is {state}")
    return got != 2


run(main)
