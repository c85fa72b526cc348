# Bug U6: fixed.
"""The link between two of three machines is broken, and work goes round it. The third machine's node crashes and is
restarted at once. All three are up, with their own disks, and connected through the third. Nothing is ever answered
again. The actor should answer."""

from tools.hosts import *


def main():
    hosts = [
        Host(number, is_apart=True) for number in (3, 1, 2)
    ]  # IDs are random as a rule, and here the founder's is not the lowest
    address = form(hosts)
    address = address.replace(hosts[0].endpoint, ",".join(host.endpoint for host in hosts))
    assert ask(address, DEPOSIT) == "100"
    if not CONTROL:
        hosts[1].cut_link_to(hosts[2])
    time.sleep(8)
    print("with the link broken:", ask(address, BALANCE))
    power_off(hosts[0])
    hosts[0].join(address)
    time.sleep(5)
    if is_wrong := differs(ask(address, BALANCE, 45), "100"):
        for host in hosts:
            print(f"Node {host.number}, running: {host.is_running()}", Path(host.log).read_text()[-8000:], sep="\n")
    return is_wrong


run(main)
