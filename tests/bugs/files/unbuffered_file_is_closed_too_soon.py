# Bug F71: fixed.
"""A task calls a method of an unbuffered file that it does not keep. With no fault, that raised `EBADF`."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def note(path, ledger):
    open(path, "ab", buffering=0).write(b"line\n")
    text = open(path, "rb", buffering=0).read()
    assert open(path, "rb", buffering=0).seek(0, os.SEEK_END) == len(text)
    with open("/proc/self/stat") as unrecorded_file:  # This crashed Python 3.12 and later (F120).
        unrecorded_file.read()
    ray.get(ledger.add.remote("noted"))
    pause()
    return text


def main():
    start(1)
    path = folder("logs") / "notes"
    task = note.remote(path, Ledger.remote())
    pause.kill_worker()
    return differs("lines", (get(task), path.read_bytes()), (b"line\n", b"line\n"))


run(main)
