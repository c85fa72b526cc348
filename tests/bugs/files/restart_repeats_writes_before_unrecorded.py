# Bug F1902: fixed.
"""Two tasks have each made two of four updates, one to an `mmap` and one to an HDF5 file, and poll for a flag inside
`unrecorded`. After `upwell down` and `up` the first repeated its stores, and the second raised FileExistsError. Right:
both give [1, 2, 3, 4]."""

from tools.operating import *
import contextlib
import mmap


@ray.remote(num_cpus=0)
class Progress:
    def note(self, count):
        pass


@ray.remote
def count(path, progress, is_unrecorded):
    if path.endswith("map"):
        Path(path).write_bytes(bytes(8))
        table = mmap.mmap((file := open(path, "r+b")).fileno(), 8)
    seen = []
    for step in range(4):
        if path.endswith("map"):
            table[0] += 1
            seen.append(table[0])
        else:
            import h5py

            with h5py.File(path, "a") as file:
                file[f"step{step}"] = [step]
                seen.append(len(file))
        ray.get(progress.note.remote(seen[-1]))
        if step == 1:
            Path(f"{path}.half").touch()
            with ray.unrecorded(saves=False) if is_unrecorded else contextlib.nullcontext():
                while not os.path.exists(f"{path}.go"):
                    time.sleep(0.3)
    return seen


def main():
    cluster = Cluster().up()
    ray.init(cluster.address)
    paths, progress = [f"{WORK}/map", f"{WORK}/h5"], Progress.remote()
    refs = [count.remote(path, progress, not CONTROL) for path in paths]
    assert until(lambda: all(os.path.exists(f"{path}.half") for path in paths))
    time.sleep(3)
    cluster.down()
    for path in paths:
        Path(f"{path}.go").touch()
    cluster.up()
    got = []
    for ref in refs:
        try:
            got.append(get(ref))
        except ray.exceptions.RayError as error:
            got.append(type(error).__name__)
    return differs(got, [[1, 2, 3, 4]] * 2)


run(main)
