# Bug S21: fixed.
"""/dev/shm is emptied while the nodes run, as systemd does when their user logs out. Later all are killed, and one
that does not vote stays away. Its shard waits for it. Right: the other copies have kept their watermarks, and go on."""

from tools.machines import *


def main():
    sh("mount -t tmpfs shm /dev/shm")
    machines = [Machine(n) for n in range(1, 7)]
    address = address_of(form(machines), *machines)
    voters = [node["id"] for node in status(address)["nodes"] if "voter" in node["roles"]]
    [last] = [machine for machine in machines if machine.id not in voters]
    assert ask(address_of(address, last), DEPOSIT) == "100"
    if not CONTROL:
        sh("rm -r /dev/shm/upwell-*")
    wait_until(lambda: sum(file.stat().st_size > 0 for file in Path("/dev/shm").glob("upwell-*/*")) == 6, 10)
    kill_nodes(*machines)
    for machine in machines:
        if machine is not last:
            machine.start()
    return differs(ask(address, BALANCE), "100")


run(main)
