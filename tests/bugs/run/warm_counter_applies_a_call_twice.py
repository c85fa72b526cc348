# Bug R1403: fixed.
"""A task numbers itself by its module's counter, on a worker that has run five others, and tells an actor. After its
node's death the replay drew 0, and the actor had both numbers."""

from tools.shared_folder import *


@ray.remote(num_cpus=2)
def episode(ledger, seconds):
    import episodes

    number = next(episodes.NUMBERS)
    ray.get(ledger.add.remote(number))
    time.sleep(seconds)
    return number


def main():
    here, doomed, _ = cluster(episodes="import itertools\nNUMBERS = itertools.count()\n")
    ledger = on(here, Ledger).remote()
    numbers = [get(on(doomed, episode).remote(ledger, 0)) for _ in range(5)]
    done = on(doomed, episode).remote(ledger, 2)
    until(lambda: len(get(ledger.read.remote())) == 6)
    kill(doomed)
    numbers.append(answer(done))
    return differs(get(ledger.read.remote()), numbers)


run(main)
