# Bug F95: fixed.
"""A task sends a large array, makes a scratch file by way of C as if to add to it, makes a call, and reads and removes
the file. After its worker's death it goes on from that call's savepoint, and misses the file. Right: it has it, and
leaves none behind."""

from harness import *
from tools.pauses import *

import ctypes


@ray.remote
def work(path, sent_count, size_bytes, is_removed_by_c, ledger, pause):
    library = ctypes.CDLL(None)
    ray.get(ledger.add.remote(np.ones(sent_count)))
    descriptor = library.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o644)
    library.write(descriptor, b"7" * size_bytes, size_bytes)
    library.close(descriptor)
    ray.get(ledger.add.remote(0))
    library.read(descriptor := library.open(bytes(path), os.O_RDONLY), first := ctypes.create_string_buffer(1), 1)
    library.close(descriptor)
    library.unlink(bytes(path)) if is_removed_by_c else path.unlink()
    pause()
    return first.raw


def main():
    start()
    ledger, results = Ledger.remote(), []
    for case in (3_000_000, 1, False), (3_000_000, 1, True), (3_000_000, 9 << 20, False), (1, 1, False):
        path = folder(str(case)) / "part"
        task = work.remote(path, *case, ledger, pause := Pause(path.parent))
        pause.kill_worker()
        results.append((outcome(task), path.exists()))
    return differs("what was read, and whether the file is left", results, [(b"7", False)] * 4)


run(main)
