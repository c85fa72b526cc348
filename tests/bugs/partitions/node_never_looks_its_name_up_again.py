# Bug N2204: fixed.
"""A node is told to join a DNS name, which leads to a dead address at that moment. It knocks there for ever. It should
join once the name leads to the cluster."""

from tools.routed_hosts import *


def main():
    hosts, newcomer, gone = form(3), Host(4), Host(5)
    publish(hosts if CONTROL else [gone])
    newcomer.start("--cpus", 2, "--join", "cluster.test:7733")
    assert wait_until(lambda: os.path.exists(f"{newcomer.dir}/id"), 60)
    publish(hosts)
    has_joined = wait_until(lambda: is_whole([*hosts, newcomer]), 40)
    print("the node has joined" if has_joined else "the node has not joined")
    return not has_joined


run(main)
