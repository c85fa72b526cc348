# Bug F122: fixed.
"""Actors read a file by way of C: beside an import, and by a map. The file is rewritten and their node dies.
Their replays read it anew. Right: each has what it first read."""

from harness import *
from tools.pauses import *

import ctypes
import mmap


def read(path, by_map):
    library, first = ctypes.CDLL(None), ctypes.create_string_buffer(4096)
    descriptor = library.open(bytes(path), os.O_RDONLY)
    if by_map:
        first = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)
    else:
        library.read(descriptor, first, len(first))
    library.close(descriptor)
    return first[:1]


@ray.remote(num_cpus=0)
class Album:
    def __init__(self, path, way):
        self.path, self.way = path, way

    def load(self):
        if self.way == "import":
            import wave  # noqa: F401
        self.first = read(self.path, self.way == "map")

    def show(self):
        return self.first


def main():
    start()
    (path := folder("frames") / "frame").write_bytes(b"1" * 4096)
    node = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != ray.get_runtime_context().get_node_id())
    there = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(node, soft=True)
    albums = [Album.options(scheduling_strategy=there).remote(path, way) for way in ("import", "map")]
    get([album.load.remote() for album in albums])
    path.write_bytes(b"2" * 4096)
    kill(node)
    return differs("first bytes", outcome([album.show.remote() for album in albums]), [b"1"] * 2)


run(main)
