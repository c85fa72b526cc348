# Bug F251: fixed.
"""A task reads a table by Polars, sets its row and writes it back. The driver then sets another, and the worker dies.
The replay was given the old table, and wrote that. Right: both rows are there."""

from harness import *
from tools.pauses import *

POLARS = """
import ctypes, os

libc = ctypes.CDLL(None)

def read_csv(path):
    descriptor, text = libc.open(os.fsencode(path), os.O_RDONLY), ctypes.create_string_buffer(100)
    libc.read(descriptor, text, 99), libc.close(descriptor)
    return DataFrame(text.value.split())

class DataFrame(set):
    def write_csv(self, path):
        descriptor, text = libc.open(os.fsencode(path), os.O_WRONLY | os.O_TRUNC), b" ".join(sorted(self))
        libc.write(descriptor, text, len(text)), libc.close(descriptor)
"""
"""A stand-in, since the tests do without that package."""


@ray.remote
def train(packages, path, pause):
    sys.path.insert(0, str(packages))
    (table := __import__("polars").read_csv(path)).add(b"worker")
    table.write_csv(path)
    with open(f"{path}.log", "a") as log:
        log.write("registered\n")
    pause()


def main():
    start()
    (packages := folder("site-packages")).joinpath("polars.py").write_text(POLARS)
    (path := folder("tables") / "runs.csv").write_text("first")
    ref = train.remote(packages, str(path), pause := Pause(folder("pause")))
    pause.wait()
    path.write_text(f"driver {path.read_text()}")
    pause.kill_worker()
    return differs("rows", outcome(ref) or path.read_text(), "driver first worker")


run(main)
