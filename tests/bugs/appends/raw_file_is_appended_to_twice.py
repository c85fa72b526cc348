# Bug F79: fixed.
"""A task appends lines by `io.FileIO`, makes a call, and loses its worker. They were there twice."""

import io

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def note(path, ledger):
    class Loud(io.FileIO):
        def write(self, data):
            return super().write(data[:1].upper()) + io.FileIO.write(self, data[1:])

    with io.FileIO(path, "a") as file:
        file.write(b"plain ")
    io.FileIO(file=path, mode="a").write(b"unnamed ")
    with io.TextIOWrapper(io.BufferedWriter(io.FileIO(os.open(path, os.O_WRONLY | os.O_APPEND), "a"))) as text:
        text.write("wrapped ")
    with Loud(path, "a", True, None) as file:
        file.write(b"before ")
        seen = [io.FileIO(path).read(), Loud(path).read()]
        ray.get(ledger.add.remote(seen))
        pause()
        file.write(b"after")
    return seen, file.closed


def main():
    start(1)
    path = folder("logs") / "notes"
    task = note.remote(path, Ledger.remote())
    pause.kill_worker()
    first = b"plain unnamed wrapped Before "
    return differs("lines", [outcome(task), path.read_bytes()], [([first] * 2, True), first + b"After"])


run(main)
