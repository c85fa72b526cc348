# Bug R1717: fixed.
"""A seeded task tells an actor a `uuid1` and a draw, and is replayed by a worker that has made a later one. It should
return what the actor has, with the draw of plain Python."""

import random
import uuid

from tools.shared_folder import *


def name_run():
    random.seed(0)
    return str(uuid.uuid1()), random.random()


@ray.remote(num_cpus=2)
def episode(ledger, gate):
    if not gate:
        return name_run()
    ray.get(ledger.add.remote(row := name_run()))
    while not os.path.exists(gate):
        time.sleep(0.05)
    return row


def main():
    here, doomed, third = cluster()
    ledger = on(here, Ledger).remote()
    done = on(doomed, episode).remote(ledger, gate := f"{SHARED}/go")
    ((name, _),) = until(lambda: get(ledger.read.remote()))
    get([on(node, episode).remote(ledger, None) for node in (here, third)])
    kill(doomed)
    Path(gate).touch()
    return differs([answer(done), *get(ledger.read.remote())], [(name, name_run()[1])] * 2)


run(main)
