# Bug S7003: fixed.
"""LOST data, or a HANG for as long as the fault lasts. It takes one rack's failure: its switch stops delivering to
it, and the rack never returns. Right: the outside copy takes over. It does in the control, where the rack is cut off
in both directions. It was first seen on a hundred nodes, where one such partition of one rack stopped a shard for
all of its 20 s.
"""

import sys

from tools.routed_hosts import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@ray.remote(num_cpus=0)
def keep_busy(counter):
    for _ in range(2000):
        ray.get(counter.add.remote())
        time.sleep(0.01)


def main():
    hosts = [Host(number) for number in range(1, 7)]
    for host in hosts:
        host.start(
            "--cpus",
            1,
            "--rack",
            f"r{(host.number - 1) // 2}",
            *(["--join", address_of(hosts)] if host.number > 1 else []),
        )
    assert wait_until(lambda: is_whole(hosts), 90)
    time.sleep(3)
    leader, shards = with_role(hosts, "leader")[0], {it["home"]: it for it in status(hosts)["shards"]}
    rack = next(
        rack for rack in (hosts[2:4], hosts[4:]) if leader not in rack and rack[1].id in shards[rack[0].id]["backups"]
    )
    others = [host for host in hosts if host not in rack]
    ray.init(address=others[0].endpoint)
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy(rack[0].id, soft=True))
    counter = Counter.options(**there).remote()
    keep_busy.options(**there).remote(counter)
    time.sleep(3)
    before = get(counter.add.remote())
    with cut(rack, others) if CONTROL else rules(one_way(others, rack)):
        time.sleep(8)
        kill_together(rack)
    goes_on = isinstance(attempt(lambda: ray.get(counter.add.remote()), 30), int)
    shard = next(it for it in status(others)["shards"] if it["home"] == rack[0].id)
    print(f"its copies were on {rack[0].id} and {shards[rack[0].id]['backups']}. Its primary is now {shard['primary']}")
    if not goes_on:
        print(
            *(command(others, "forget", host.id)[:45] for host in rack),
            command(others, "declare-lost", rack[0].id)[:45],
            sep="\n",
        )
        print(attempt(lambda: ray.get(counter.add.remote()), 20))
    print(f"the actor {'goes on' if goes_on else 'is gone'}, after {before} answered calls")
    return not goes_on


run(main)
