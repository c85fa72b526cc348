# Bug S9: fixed.
"""Three machines run `upwell node` without --dir. After a power cut the founder is given --join and --key-file, as
docs/operating.md says. It opens another, empty folder under a new ID, and the cluster never comes back. Right: the
account still has its 100."""

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n, dir=None) for n in (1, 2, 3)]
    address = form(machines)
    everyone = address_of(address, *machines)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    founder.start() if CONTROL else founder.join(everyone)
    for machine in others:
        machine.start()

    got = ask(everyone, BALANCE, 20)
    print("the founder's folders:", *re.findall(r"data in \S+/(\S+)", open(founder.log).read()))
    print(f"got {got!r}, expected 100")
    return got != "100"


run(main)
