# Bug R1403: fixed.
"""A task sets the precision of `decimal`, and a later one on that worker tells an actor a quotient. Its node dies. It
should return the one that the actor has."""

from tools.shared_folder import *
import decimal


@ray.remote(num_cpus=2)
def episode(ledger, gate):
    if not gate:
        return decimal.setcontext(decimal.Context(prec=2))
    ray.get(ledger.add.remote(text := str(decimal.Decimal(1) / 3)))
    while not os.path.exists(gate):
        time.sleep(0.05)
    return text


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    get(on(doomed, episode).remote(ledger, None))
    done = on(doomed, episode).remote(ledger, gate := f"{SHARED}/go")
    told = until(lambda: get(ledger.read.remote()))
    kill(doomed)
    Path(gate).touch()
    return differs([answer(done)], told)


run(main)
