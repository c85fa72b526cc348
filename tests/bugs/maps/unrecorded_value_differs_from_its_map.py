# Bug F4651: fixed.
"""A task enters what it has read under `unrecorded` in a map, and its worker dies. Its replay read afresh, and left out
the stores of the past. So it returned values that the map lacked. Right: the map has what the task returns."""

import mmap

from harness import *
from tools.large_maps import stall, strike
from tools.pauses import differs, folder, outcome

READERS = {
    "clock": lambda: time.time_ns(),
    "entropy": lambda: int.from_bytes(os.urandom(7), "little"),
    "file": lambda: int(Path("/proc/sys/kernel/random/uuid").read_text()[:8], 16),
}


@ray.remote
def enter(path, kind, waits):
    with open(path, "r+b") as file:
        book = np.frombuffer(mmap.mmap(file.fileno(), 0), np.int64)
    values = []
    for _ in range(3):
        with ray.unrecorded():
            values.append(READERS[kind]())
        book[0] += 1
        book[book[0]] = values[-1]
        if waits:
            ray.get(ray.put(0))
    stall(book)
    return values


def main():
    start()
    wrong = []
    for kind in READERS:
        for waits in False, True:
            book = np.memmap(folder(f"{kind}-{waits}") / "book", np.int64, "w+", shape=512)
            done = enter.remote(book.filename, kind, waits)
            strike(book, lambda book: book[3] and not time.sleep(0.3))
            values = outcome(done)
            wrong.append(differs(f"{kind}, {waits}", book[1 : book[0] + 1].tolist(), values))
    return any(wrong)


run(main)
