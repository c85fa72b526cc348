# Bug N1605: fixed.
# It takes a minute or so.
"""A firewall between the leader and one node answers with resets. That node is declared dead every second or two, so a
task of 3 s that only it can run never ends. It should, as it does if the link drops its packets."""

from tools.routed_hosts import *


@ray.remote
def learn():
    time.sleep(3)
    return "learnt"


def main():
    hosts = form(5)
    leader = with_role(hosts, "leader")[0]
    third, victim = [host for host in hosts if host is not leader][:2]
    ray.init(address=third.endpoint)
    work = lambda: ray.get(learn.options(resources={f"m{victim.number}": 1}).remote())
    assert attempt(work, 30) == "learnt"
    with cut([leader], [victim], "drop" if CONTROL else "meta l4proto tcp reject with tcp reset"):
        time.sleep(2)
        got = attempt(work, 40)
    print(f"{got}; the node was declared dead {open(victim.log).read().count('was declared dead, as of')} times")
    return got != "learnt"


run(main)
