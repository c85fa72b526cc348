# Bug K864: fixed.
"""An async actor keeps an HDF5 file open. What it wrote after one restore from an output snapshot was taken for another
process's at the next, so it died. It should have each row once."""

from harness import *


@ray.remote
class Buffer:
    def __init__(self, path):
        import h5py

        self.file = h5py.File(path, "w")
        self.rows = self.file.create_dataset("rows", (0,), maxshape=(None,), dtype="i8")

    async def add(self, number, mark=None):
        import ctypes

        self.rows.resize((len(self.rows) + 1,))
        self.rows[-1] = number
        self.file.flush()
        library = ctypes.CDLL(None)
        if mark and library.symlink(b"died", mark) == 0:
            library["raise"](signal.SIGKILL)
        return self.rows[:].tolist()


def main():
    start()
    buffer = Buffer.remote(f"{DIR}/buffer.h5")
    for number in range(12):
        dies = number in (3, 8) and not CONTROL
        rows = get(buffer.add.remote(number, f"{DIR}/died-{number}".encode() if dies else None))
    return differs(rows, list(range(12)))


run(main)
