# Bug S3: fixed.
"""A cluster is retired, and a new one of one node is founded at its founder's address with the same key. When one of
the old machines is switched on, the new cluster takes itself for a mistake, sets its data aside and waits for the old
one. It should keep its account."""

from pathlib import Path

from tools.machines import *


def main():
    founder, retired, _ = machines = [Machine(n) for n in (1, 2, 3)]
    address = form(machines)
    power_off(*machines)
    shutil.rmtree(founder.dir)
    founder.start("--found", "--key-file", KEY, "--copies", 1)
    assert ask(address, DEPOSIT) == "100"
    logged = len(Path(founder.log).read_text())
    if not CONTROL:
        retired.start()
        assert wait_until(lambda: "ERROR" in Path(founder.log).read_text()[logged:], 60)
        time.sleep(2)  # For what follows from their meeting.
    return differs(ask(address, BALANCE), "100")


run(main)
