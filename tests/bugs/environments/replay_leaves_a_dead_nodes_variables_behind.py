# Bug R2001: fixed.
"""A task sets a variable for a while, and puts the environment back afterwards. Its
replay puts back the dead node's, for real. Later tasks of that worker, which met no fault, silently read the dead
node's $SCRATCH (B5). R1400 rejected a design for just this effect."""

from tools.shared_folder import *


@ray.remote(num_cpus=2)
def train(ledger):
    saved = os.environ.copy()
    os.environ["MODE"] = "quiet"
    try:
        ray.get(ledger.add.remote("began"))
        time.sleep(2)
    finally:
        os.environ.clear()
        os.environ.update(saved)


@ray.remote(num_cpus=2)
def scratch():
    return os.environ["SCRATCH"]


def main():
    here, doomed, *others = machines(SCRATCH="job-{}")
    ledger = on(here, Ledger).remote()
    done = on(doomed, train).remote(ledger)
    until(lambda: get(ledger.read.remote()))
    kill(doomed)
    get(done)
    return differs([answer(on(node, scratch).remote()) for node in (here, *others)], ["job-1", "job-3", "job-4"])


run(main)
