# Bug R1403: open.
# Symptom: "got ['NondeterminismError'], expected ['data/episode']"
"""A task adds to a table of the standard library's, and a later one on that worker tells an actor what it finds there.
Its node dies. It should return what the actor has."""

from tools.shared_folder import *
import mimetypes


@ray.remote(num_cpus=2)
def episode(ledger, gate):
    if not gate:
        return mimetypes.types_map.update({".ep": "data/episode"})
    ray.get(ledger.add.remote(kind := mimetypes.types_map.get(".ep")))
    while not os.path.exists(gate):
        time.sleep(0.05)
    return kind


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
