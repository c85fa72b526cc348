# Bug S20: fixed.
"""Power fails on three machines, and one never comes back. `upwell status` shows an empty table, and a driver is told
that it needs a majority of the voters, which is there. Right: both name the node to forget, and that works."""

from tools.machines import *


def main():
    *survivors, last = machines = [Machine(n) for n in (1, 2, 3)]
    address = address_of(form(machines), *machines)
    script = (
        f"import upwell as ray; ray.init(address={address!r})\n{DEPOSIT}input()\nprint(ray.get(account.add.remote(0)))"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": open(f"{DIR}/driver.log", "w")}
    driver = subprocess.Popen([sys.executable, "-uc", script], text=True, **pipes)
    assert driver.stdout.readline() == "100\n"
    power_off(*machines)
    for machine in survivors:
        machine.start()

    advice = f"`upwell forget {last.id}`"
    assert wait_until(lambda: advice in upwell("status", "--address", address).stdout, 20)
    assert wait_until(lambda: advice in open(f"{DIR}/driver.log").read(), 30)
    assert upwell("forget", last.id, "--address", address).returncode == 0
    return differs(driver.communicate("\n", timeout=30)[0], "100\n")


run(main)
