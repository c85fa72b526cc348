# Bug F1521: fixed.
"""A task updates an HDF5 file, and its node is paused just before it opens that. Its next attempt was refused the lock
by the first, and raised. Right: the count, at the latest once the node has resumed."""

import h5py

from tools.submitting import *
from harness import _pids


@ray.remote
def count(path):
    Path(f"{path}.begun").touch()
    time.sleep(1)
    with h5py.File(path, "a") as file:
        file["count"][0] += 1
        return int(file["count"][0])


def main():
    start()
    with h5py.File(path := f"{DIR}/count.h5", "w") as file:
        file["count"] = [0]
    ref = count.options(scheduling_strategy=(place := elsewhere())).remote(path)
    until(lambda: os.path.exists(f"{path}.begun"))
    time.sleep(0.7)
    if not CONTROL:
        os.kill(_pids[place.node_id], signal.SIGSTOP)
    ray.wait([ref], timeout=15)
    os.kill(_pids[place.node_id], signal.SIGCONT)
    try:
        result = get(ref)
    except ray.exceptions.RayError as error:
        result = repr(getattr(error, "cause", error))
    print("the result is", result)
    return result != 1


run(main)
