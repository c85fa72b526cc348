# Bug U6: fixed.
"""The leader cannot reach one of the two other machines. The third crashes, and the leader proposes a council of the
two that are left. The third returns, and the recovery decides on that council, which can elect nobody. Nothing is
ever answered again. The actor should answer."""

from tools.hosts import *


def main():
    leader, other, third = hosts = [Host(number, is_apart=True) for number in (1, 2, 3)]
    address = form(hosts).replace(leader.endpoint, ",".join(host.endpoint for host in hosts))
    assert ask(address, DEPOSIT) == "100"
    if not CONTROL:
        leader.cut_link_to(other)
    power_off(third)
    time.sleep(1)
    third.join(address)
    return differs(ask(address, BALANCE, 45), "100")


run(main)
