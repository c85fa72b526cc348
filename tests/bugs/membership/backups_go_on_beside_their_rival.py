# Bug S420: fixed.
"""After a power cut two machines boot from backups of when they were the whole cluster, and go on. They go on answering
when the good machine has booted. Right: they stop and say why, and once they are emptied the account is back."""

from tools.machines import *


def main():
    *old, good = machines = [Machine(n) for n in (1, 2, 3)]
    address = form(old)
    kill_nodes(*old)
    for machine in old:
        sh(f"cp -a {machine.dir} {machine.dir}.backup")
        machine.start()
    good.join(address)
    assert wait_until(lambda: is_whole(address, 3), 60)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    for machine in old:
        sh(f"rm -r {machine.dir} && mv {machine.dir}.backup {machine.dir}")
        machine.start()
    assert wait_until(lambda: is_whole(address, 2), 30)
    good.start()
    says = lambda machine: upwell("status", "--address", address_of(address, machine)).stdout
    if not wait_until(lambda: all("have stopped" in says(machine) for machine in old), 15):
        return differs(ask(address, BALANCE), "no answer")

    everyone = address_of(address, *machines)
    power_off(*old)
    for machine in old:
        shutil.rmtree(machine.dir)
        machine.join(everyone)
    assert upwell("resume", "--address", everyone).returncode == 0
    return differs(ask(everyone, BALANCE), "100")


run(main)
