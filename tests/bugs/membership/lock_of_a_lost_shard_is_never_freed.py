# Bug N2203: fixed.
"""An actor has an HDF5 file open, and its shard is declared lost. A later task that opens the file waits for it in
silence. The lock should end with its holder."""

from tools.loopback_nodes import *


@ray.remote(resources={"n2": 1})
class Recorder:
    def __init__(self, path):
        import h5py

        self.file = h5py.File(path, "a")

    def add(self):
        self.file[f"step{len(self.file)}"] = [1]
        self.file.flush()


@ray.remote(resources={"n3": 1})
def names(path):
    import h5py

    with h5py.File(path, "a") as file:
        return list(file)


def main():
    nodes = Nodes(3, "--copies", "1")
    ray.init(nodes.at(2))
    recorder = Recorder.remote(path := f"{WORK}/episodes.h5")
    get([recorder.add.remote() for _ in range(2)])
    if CONTROL:
        ray.kill(recorder)
    else:
        nodes.kill(2)
        assert until(lambda: nodes.upwell("declare-lost", "00000002")[0] == 0)
    time.sleep(2)
    ray.shutdown()
    ray.init(nodes.at(3))
    done, _ = ray.wait([names.remote(path)], timeout=30)
    print(get(done), nodes.upwell("list", "tasks")[1], sep="\n")
    return not done


run(main)
