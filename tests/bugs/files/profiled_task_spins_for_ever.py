# Bug F2705: fixed.
"""Tasks add episodes to HDF5 files for six seconds, under `cProfile`. Some never end: they spin on a core.
Right: all end, as they do with --control, which has no profiler."""

import cProfile

from harness import *


@ray.remote(num_cpus=0)
def record(path, is_profiled):
    import h5py

    profile, end, count = cProfile.Profile(), time.time() + 6, 0
    if is_profiled:
        profile.enable()
    while time.time() < end:
        with h5py.File(path, "a") as file:
            file[str(count := count + 1)] = np.arange(3)
    profile.disable()
    return count


def main():
    start()
    refs = [record.remote(f"{DIR}/{it}.h5", not CONTROL) for it in range(6)]
    _, late = ray.wait(refs, num_returns=len(refs), timeout=100)
    if late:
        print(*[it for it in cli("stack").splitlines() if "gil" in it or "_consider" in it], sep="\n")
    return differs(f"{len(late)} hang", "0 hang")


run(main)
