# Bug S6: fixed.
"""After a power cut, two copies of a shard come back with old disks, and the third with its own, a few seconds later.
The shard has gone on from the old ones, and the good one is written over. Right: it waits, and nothing is lost."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in range(1, 6)]
    address = address_of(form(machines), *machines)
    late = machines[0]
    shard = next(shard for shard in status(address)["shards"] if shard["primary"] == late.id)
    old = [machine for machine in machines if machine.id in shard["backups"]]
    for machine in old:
        machine.process.send_signal(signal.SIGSTOP)
        sh(f"cp -a {machine.dir} {machine.dir}.old")
        machine.process.send_signal(signal.SIGCONT)
    assert ask(address_of(address, late), DEPOSIT) == "100"

    power_off(*machines)
    for machine in [] if CONTROL else old:
        sh(f"rm -r {machine.dir} && mv {machine.dir}.old {machine.dir}")
    for machine in machines[1:]:
        machine.start()
    time.sleep(8)
    late.start()
    return differs(ask(address, BALANCE), "100")


run(main)
