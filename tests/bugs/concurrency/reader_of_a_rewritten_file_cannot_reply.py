# Bug R7504: fixed.
"""ERROR in place of a result, or a long wait; no fault. A task has a thread pool, and has a large table open, or
mapped, in which another process keeps changing a few bytes. Its first call waits for 20 s or more, and may then raise
`NondeterminismError`: "it changed while the image was being written". Right: it goes on, also through the death of its
worker. With `--control` nothing changes the table.
"""

from concurrent.futures import ThreadPoolExecutor

import harness
from harness import *

WRITER = """
import os, sys, time
table = os.open(sys.argv[1], os.O_WRONLY)
while os.pwrite(table, os.urandom(8), 8):
    time.sleep(0.0002)
"""


@ray.remote(num_cpus=0)
class Book:
    rows = ()

    def add(self, row):
        self.rows += (row,)

    def read(self):
        return self.rows


@ray.remote
def follow(path, is_mapped, book, gate):
    with open(path, "rb") as file, ThreadPoolExecutor(1) as pool:
        table = np.memmap(path, mode="r") if is_mapped else None
        pool.submit(time.sleep, 0.1).result()
        rows = [bytes(table[:16]) if is_mapped else os.pread(file.fileno(), 16, 0) for _ in range(3)]
        ray.get([book.add.remote(it) for it in rows])
        until(gate.exists, 100)
        return tuple(rows)


def main():
    start()
    (path := Path(new_scratch(), "table")).write_bytes(os.urandom(30 << 20))
    if not CONTROL:
        subprocess.Popen([sys.executable, "-c", WRITER, path])
    books, gate = [Book.remote() for _ in range(2)], path.with_name("gate")
    refs = [follow.remote(path, is_mapped, book, gate) for is_mapped, book in enumerate(books)]
    until(lambda: ray.wait(refs, timeout=0)[0] or all(len(get(it.read.remote())) == 3 for it in books), 100)
    nodes = map(psutil.Process, harness._pids.values())
    harness._kill_all([worker for node in nodes for server in node.children() for worker in server.children()])
    gate.touch()
    try:
        return differs(get(refs, 100), [get(it.read.remote()) for it in books])
    except ray.exceptions.RayError as error:
        print(f"{type(error).__name__}: {error}")
        return True


run(main)
