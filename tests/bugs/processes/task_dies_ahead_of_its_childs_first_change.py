# Bug B5803: fixed.
"""A task forks a child that is to append a line, from its main thread or from a pool's. Its worker dies while the child
waits for the first output snapshot. The task raised NondeterminismError, though nothing had been written.
Right: it returns, and the file has the line once."""

import contextlib
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

from harness import *
from tools.pauses import *

BALLAST_BYTES = 100 << 20


def append(path):
    with open(path, "a") as file:
        file.write("line\n")
    os._exit(0)  # Python's own exit fails in a child of an executor's thread.


def append_by_child(path):
    (child := multiprocessing.get_context("fork").Process(target=append, args=[path])).start()
    child.join()
    return child.exitcode


@ray.remote(max_calls=1)
def keep_book(path, is_threaded):
    """Its ballast makes the first snapshot slow."""
    _ballast = np.random.default_rng(0).bytes(BALLAST_BYTES)
    if not is_threaded:
        return append_by_child(path)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(append_by_child, path).result()


def worker_in_its_first_snapshot():
    for name in Path("/proc").glob("*/task/*/comm"):
        with contextlib.suppress(OSError):
            if name.read_text() == "upwell-cuts\n" and name.parts[2] not in struck:
                struck.add(name.parts[2])
                return psutil.Process(int(name.parts[2]))


def attempt(is_threaded):
    result = keep_book.remote(path := folder(f"book-{is_threaded}") / "lines", is_threaded)
    worker = until(worker_in_its_first_snapshot)
    assert not path.exists(), "the kill came too late"
    CONTROL or worker.kill()
    ended = outcome(result), path.exists() and path.read_text()
    while worker_in_its_first_snapshot():
        pass
    return ended


def main():
    start()
    return differs("books", [attempt(False), attempt(True)], [(0, "line\n")] * 2)


struck = set()
run(main)
