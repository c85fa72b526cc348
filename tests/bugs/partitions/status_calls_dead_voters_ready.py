# Bug O1604: fixed.
"""Three of five voters die together, so nobody can declare them dead. `upwell status` called all seven nodes ready. It
should not call the dead so."""

from tools.routed_hosts import *


def main():
    hosts = form(7)
    leader = with_role(hosts, "leader")[0]
    voters = [host for host in with_role(hosts, "voter") if host is not leader]
    dead = [voters[0], voters[1], voters[3]][: 2 if CONTROL else 3]
    living = [host for host in hosts if host not in dead]
    kill_together(dead)
    called_ready = lambda: [
        node["id"]
        for node in status(living)["nodes"]
        if node["state"] == "ready" and node["id"] in [it.id for it in dead]
    ]
    wait_until(lambda: not called_ready(), 30)
    print(command(living, "status"), "dead nodes that are called ready:", wrong := called_ready())
    return bool(wrong)


run(main)
