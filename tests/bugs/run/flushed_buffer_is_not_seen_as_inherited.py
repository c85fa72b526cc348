# Bug R1403: fixed.
"""Tasks gather rows in their module's list. The last empties it, which hides the change, and sends them to an actor.
Its node dies. It should return what it sent."""

from tools.shared_folder import *


@ray.remote(num_cpus=2)
def episode(ledger, row, flush):
    import metrics

    metrics.PENDING.append(row)
    if flush:
        rows = metrics.PENDING[:]
        metrics.PENDING.clear()
        ray.get([ledger.add.remote(it) for it in rows])
        time.sleep(2)
        return rows


def main():
    here, doomed, _ = cluster(metrics="PENDING = []\n")
    ledger = on(here, Ledger).remote()
    for row in range(3):
        get(on(doomed, episode).remote(ledger, row, False))
    done = on(doomed, episode).remote(ledger, 3, True)
    until(lambda: 3 in get(ledger.read.remote()))
    kill(doomed)
    return differs(answer(done), get(ledger.read.remote()))


run(main)
