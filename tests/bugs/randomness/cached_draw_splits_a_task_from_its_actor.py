# Bug R1403: fixed.
"""A module caches a random name for its worker, and a later task there tells that to an actor. Its node dies. The
replay draws another name. It should return the one that the actor has."""

from tools.shared_folder import *

SOURCE = "import functools, uuid\n@functools.cache\ndef name():\n    return uuid.uuid4().hex\n"


@ray.remote(num_cpus=2)
def episode(ledger, gate):
    import names

    ray.get(ledger.add.remote(name := names.name()))
    while gate and not os.path.exists(gate):
        time.sleep(0.05)
    return name


def main():
    here, doomed, _ = cluster(names=SOURCE)
    ledger = on(here, Ledger).remote()
    first = get(on(doomed, episode).remote(ledger, None))
    done = on(doomed, episode).remote(ledger, gate := f"{SHARED}/go")
    until(lambda: len(get(ledger.read.remote())) == 2)
    kill(doomed)
    Path(gate).touch()
    return differs([first, answer(done)], get(ledger.read.remote()))


run(main)
