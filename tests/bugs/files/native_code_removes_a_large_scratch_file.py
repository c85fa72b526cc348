# Bug F95: fixed.
"""A task sends a large array, makes a large scratch file by way of C as if to add to it, and makes a call. Then C
looks for the file and it or a command removes it. After its worker's death it missed the file. Right: it has it."""

from harness import *
from tools.pauses import *

import ctypes


@ray.remote
def work(path, ledger, pause, way):
    library = ctypes.CDLL(None)
    ray.get(ledger.add.remote(np.ones(3_000_000)))
    descriptor = library.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o644)
    library.write(descriptor, bytes(9 << 20), 9 << 20)
    library.close(descriptor)
    ray.get(ledger.add.remote(0))
    is_there = library.access(bytes(path), os.R_OK) == 0
    library.unlink(bytes(path)) if way == "C" else subprocess.run(["rm", "-f", path], check=True)
    pause()
    return is_there


def main():
    start()
    found = []
    for way in "C", "command":
        task = work.remote((root := folder(way)) / "part", Ledger.remote(), pause := Pause(root), way)
        pause.kill_worker()
        found.append(outcome(task))
    return differs("file is there", found, [True, True])


run(main)
