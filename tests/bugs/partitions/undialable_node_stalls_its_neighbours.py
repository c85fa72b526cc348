# Bug N1606: fixed.
# It takes a minute or so.
"""A node joins from behind a firewall that lets no connection in, and becomes a backup. A `put` of 80 kB on a healthy
node then takes a minute. It should take seconds at most."""

from tools.routed_hosts import *


def main():
    hosts, newcomer = form(4), Host(5)
    with rules("" if CONTROL else one_way(hosts, [newcomer], "tcp flags syn / syn,ack drop")):
        newcomer.start(*hosts[0].flags)
        wait_until(lambda: is_whole([*hosts, newcomer]), 15)
        time.sleep(2)
        ray.init(address=hosts[3].endpoint)
        began = time.time()
        got = attempt(lambda: len(ray.get(ray.put(np.ones(10_000)))), 70)
        took = time.time() - began
    print(f"the put gave {got} after {took:.0f} s")
    return got != 10_000 or took > 35


run(main)
