# Bug F2113: fixed.
"""Tasks and actors read a small file through a map, while they or the script change it. A replay's map showed the
first version throughout. Tasks then read old bytes in silence, and actors died."""

import ctypes
import mmap

from harness import *
from tools.pauses import *

WAYS = "write", "pwrite", "afresh", "native"


def put(path, way, value):
    if way == "native":
        libc = ctypes.CDLL(None)
        libc.write(descriptor := libc.open(bytes(path), os.O_WRONLY), bytes([value]), 1)
        libc.close(descriptor)
    else:
        with open(path, "wb" if way == "afresh" else "r+b") as file:
            os.pwrite(file.fileno(), bytes([value]), 0) if way == "pwrite" else file.write(bytes([value]))


class Table:
    def __init__(self, path):
        self.path = path
        with open(path, "rb") as file:
            self.view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def add(self, way):
        put(self.path, way, self.view[0] + 1)
        return self.view[0]

    def read(self):
        return self.view[0]


class PickledTable(Table):
    __upwell_stateless__ = ("ctypes",)


@ray.remote(num_cpus=0)
def count(path, ways, pause):
    table = Table(path)
    counts = [table.add(way) for way in ways]
    pause()
    return [*counts, table.add("write")]


def main():
    def new_table(name):
        (path := folder(name) / "table").write_bytes(b"\0")
        return path

    def step(way, value):
        put(weights, "write", value)
        return [outcome(it, 100) for it in (reader.read.remote(), *(it.add.remote(way) for it in writers))]

    start(1, 2, "--gpus", 1)
    reader = ray.remote(Table).remote(weights := new_table("weights"))
    writers = [ray.remote(it).remote(new_table(it.__name__)) for it in (Table, PickledTable)]
    tasks, pauses = [], [Pause(folder(f"pause{it}")) for it in range(2)]
    for gpus, pause in enumerate(pauses):
        tasks.append(count.options(num_gpus=gpus).remote(new_table(f"task{gpus}"), WAYS[: 4 - gpus], pause))
    found = [step(way, value) for value, way in enumerate(WAYS[:2], 1)]
    for pid in get([it.__ray_call__.remote(lambda _: os.getpid()) for it in (reader, *writers)]):
        CONTROL or os.kill(pid, signal.SIGKILL)
    found += [step(way, value) for value, way in enumerate(WAYS[2:], 3)]
    for pause in pauses:
        pause.kill_worker()
    found += [outcome(it, 100) for it in tasks]
    return differs("counts", found, [*([it] * 3 for it in (1, 2, 3, 4)), [1, 2, 3, 4, 5], [1, 2, 3, 4]])


run(main)
