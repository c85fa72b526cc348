# Bug F2107: fixed.
"""Tasks and an actor read weights that the script updates in place. After a death they kept their replay's copy of the
old ones. Right: they see the new ones."""

import mmap

from tools.shared_folder import *

WAYS = "numpy", "mmap", "pread", "seek"


@ray.remote(num_cpus=0)
def sample(path, way, ledger):
    if way == "numpy":
        weights = np.load(path, mmap_mode="r")
        read = lambda: int(weights[-1])
    else:
        file = open(path, "rb", buffering=0)
        memory = way == "mmap" and mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        read = {
            "mmap": lambda: memory[999],
            "pread": lambda: os.pread(file.fileno(), 1, 999)[0],
            "seek": lambda: (file.seek(999), file.read(1)[0])[1],
        }[way]
    first = read()
    ray.get(ledger.add.remote(way))
    while "published" not in ray.get(ledger.read.remote()):
        time.sleep(1)
    return first, read()


@ray.remote(num_cpus=0)
class Sampler:
    def __init__(self, path):
        self.weights = np.load(path, mmap_mode="r")

    def read(self):
        return int(self.weights[-1])


def main():
    here, doomed, _ = cluster()
    weights = np.lib.format.open_memmap(path := f"{SHARED}/weights.npy", "w+", np.uint8, (100_000,))
    weights[:] = 1
    weights.flush()
    ledger = on(here, Ledger).remote()
    done = [on(doomed, sample).remote(path, way, ledger) for way in WAYS]
    sampler = on(doomed, Sampler).remote(path)
    first = get(sampler.read.remote())
    until(lambda: len(get(ledger.read.remote())) == len(WAYS))
    kill(doomed)
    weights[:] = 2
    weights.flush()
    ledger.add.remote("published")
    return differs([*answer(done), (first, answer(sampler.read.remote()))], [(1, 2)] * 5)


run(main)
