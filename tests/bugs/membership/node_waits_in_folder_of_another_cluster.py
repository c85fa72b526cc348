# Bug S4: fixed.
"""A new cluster is started on the same machines, and one still has the old cluster's folder. Its node never joins,
and never says why. Right: it exits with an error, or joins."""

from tools.machines import *


def main():
    machines = [Machine(n) for n in (1, 2, 3)]
    form(machines)
    power_off(*machines)
    for machine in machines if CONTROL else machines[:2]:
        sh(f"rm -rf {machine.dir} {machine.log} {KEY}")

    address = form(machines[:2])
    last = machines[2].join(address)
    settled = wait_until(lambda: last.process.poll() or is_whole(address, 3), 15)
    print(f"joined or refused within 15 s: {bool(settled)}, expected True; its last line: {last.last_words()}")
    return not settled


run(main)
