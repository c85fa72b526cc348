# Bug S3: fixed.
"""After a power cut the founder boots first, with an empty disk and its key from elsewhere, and a new machine joins it.
They answer as a second, empty cluster for good. Right: a key founds one cluster, so they wait for that."""

from tools.machines import *


def main():
    founder, *others = machines = [Machine(n) for n in (1, 2, 3)]
    address = form(machines)
    assert ask(address, DEPOSIT) == "100"

    power_off(*machines)
    if not CONTROL:
        sh(f"rm -r {founder.dir} {DIR}/home")
    founder.start("--key-file", KEY)
    Machine(4).join(address)
    os.environ["UPWELL_KEY_FILE"] = KEY
    threading.Timer(8, lambda: [machine.start() for machine in others]).start()
    return differs(ask(address, BALANCE, 60), "100")


run(main)
