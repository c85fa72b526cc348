# Bug F600: fixed.
"""Tasks each make a folder on their machine's own disk, and then add episodes to a shared HDF5 file of their own. That
machine dies, and some add an episode twice. Nothing is said. Each should be there once."""

from tools.own_disks import *
from tools.commands import *

EPISODES = 20


@ray.remote
def record(name):
    import h5py

    (OWN / name).mkdir()
    for _ in range(EPISODES):
        with h5py.File(WORK / f"{name}.h5", "a") as file:
            file.create_dataset(f"episode {len(file)}", data=[1])
            count = len(file)
        time.sleep(0.06)
        yield count


def main():
    start_machines()
    streams = [on(2, record).remote(name) for name in "abcd"]
    counts = [[get(next(stream)) for _ in range(2)] for stream in streams]
    kill_machine(2)
    for first, stream in zip(counts, streams):
        first.extend(map(outcome, stream))
    return differs([it for it in counts if it != [*range(1, EPISODES + 1)]], [])


run(main)
