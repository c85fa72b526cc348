# Bug S3: fixed.
"""The founder's `coordinator` files are cut short, it is restarted as before, and a fourth machine then joins at the
printed address. One named actor now lives in two clusters. Right: whichever scripts are answered see one running
total."""

from pathlib import Path

from tools.machines import *

ADD_ONE = "print(ray.get(ray.get_actor('account').add.remote(1)))"


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = form(machines)
    assert ask(address, DEPOSIT) == "100"

    power_off(founder)
    for path in [] if CONTROL else Path(founder.dir, "coordinator").iterdir():
        os.truncate(path, 10)
    time.sleep(2)
    founder.start()
    time.sleep(2)
    Machine(4).join(address)
    time.sleep(3)

    totals = [ask(address_of(address, *others), ADD_ONE, 15)]
    if founder.is_running():
        totals.append(ask(address, ADD_ONE, 15))
    expected = ["101", "102"][: len(totals)]
    print(f"got {totals}, expected {expected}")
    return totals != expected


run(main)
