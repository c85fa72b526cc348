# Bug F2101: fixed.
"""Tasks write by a duplicate of a descriptor that they have closed. What they wrote after a replay was lost. A file
whose duplicate had been closed too must keep the version that has been written since."""

import ctypes
import io

from harness import *
from tools.pauses import *

CLOSERS = {
    "python": lambda it: os.close(it),
    "object": lambda it: io.FileIO(it, "w", True, None).close(),
    "native": lambda it: ctypes.CDLL(None).close(it),
    "dup2": lambda it: os.dup2(2, it),
}


def duplicate_of(path):
    with open(path, "w") as file:
        return os.dup(file.fileno())


@ray.remote(num_cpus=0)
def work(outputs, pause):
    os.write(kept := duplicate_of(outputs / "kept"), b"1")
    for name, close in CLOSERS.items():
        ctypes.CDLL(None).write(descriptor := duplicate_of(outputs / name), b"the draft", 9)
        close(descriptor)
        (outputs / name).write_text("123")
    ctypes.CDLL(None).write(kept, b"2", 1)
    pause()
    ctypes.CDLL(None).write(kept, b"3", 1)
    os.close(kept)


def main():
    start(1, 2, "--gpus", 1)
    folders = [folder(f"gpus{it}") for it in range(2)]
    tasks = [work.options(num_gpus=gpus).remote(it, Pause(it)) for gpus, it in enumerate(folders)]
    for it in folders:
        Pause(it).kill_worker()
    get(tasks, 100)
    return differs("files", [(it / name).read_text() for it in folders for name in ("kept", *CLOSERS)], ["123"] * 10)


run(main)
