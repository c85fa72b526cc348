# Bug N1603: fixed.
"""A driver knows its cluster by a DNS name. All nodes come back at other addresses under that name, as pods do. It
dialled the old addresses for ever. It should read its saved value."""

from tools.routed_hosts import *


def main():
    hosts, elsewhere = form(3), [Host(number) for number in (4, 5, 6)]
    publish(hosts)
    ray.init(address="cluster.test:7733")
    value = ray.put(np.ones(10_000))
    kill_together(hosts)
    for host, place in zip(hosts, hosts if CONTROL else elsewhere):
        host.ip, host.enter = place.ip, place.enter
    publish(hosts)
    for host in hosts:
        host.start("--cpus", 2, "--join", address_of(hosts))
    assert wait_until(lambda: is_whole(hosts), 60)
    assert elsewhere[0].script("import upwell; upwell.init(address='cluster.test:7733')").wait(40) == 0
    got = attempt(lambda: len(ray.get(value)), 40)
    print(f"the cluster is whole, and the old driver got {got}, expected 10000")
    return got != 10_000


run(main)
