# Bug R1404: fixed.
"""A task pops partials from a set, and tells an actor their names. After its node's death it returned other names than
the actor had."""

from tools.shared_folder import *
import functools


@ray.remote
def sample(ledger):
    makers = {functools.partial(str.format, "env{}", n) for n in range(2000)}
    chosen = [makers.pop()() for _ in range(4)]
    for name in chosen:
        ray.get(ledger.add.remote(name))
    time.sleep(2)
    return chosen


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    done = on(doomed, sample).remote(ledger)
    until(lambda: len(get(ledger.read.remote())) == 4)
    kill(doomed)
    chosen = answer(done)
    return differs(get(ledger.read.remote()), chosen)


run(main)
