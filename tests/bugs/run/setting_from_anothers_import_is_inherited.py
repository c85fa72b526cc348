# Bug R1403: fixed.
"""A task imports a module of the user's that sets the precision of `decimal` (or torch's default dtype). Another
function, which never imports it, then tells an actor a quotient on that worker, and its node dies. Right: it returns
the one that the actor has."""

from tools.shared_folder import *
import decimal


@ray.remote(num_cpus=2)
def bill():
    import money  # noqa: F401


@ray.remote(num_cpus=2)
def episode(ledger, gate):
    ray.get(ledger.add.remote(text := str(decimal.Decimal(1) / 3)))
    while not os.path.exists(gate):
        time.sleep(0.05)
    return text


def main():
    here, doomed, _ = cluster(money="import decimal\ndecimal.getcontext().prec = 2\n")
    ledger = on(here, Ledger).remote()
    get(on(doomed, bill).remote())
    done = on(doomed, episode).remote(ledger, gate := f"{SHARED}/go")
    told = until(lambda: get(ledger.read.remote()))
    kill(doomed)
    Path(gate).touch()
    return differs([answer(done)], told)


run(main)
