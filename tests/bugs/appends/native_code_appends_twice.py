# Bug F13: fixed.
"""A task adds five episodes to a file by way of C, as HDF5 does, and loses its node. Its replay adds them again.
Right: the file has each once."""

from harness import *
from tools.pauses import *

import ctypes

pause = Pause(DIR)


@ray.remote
def record(path, ledger):
    library = ctypes.CDLL(None)
    for number in range(5):
        descriptor = library.open(bytes(path), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        library.write(descriptor, b"%d" % number, 1)
        library.close(descriptor)
        ray.get(ledger.add.remote(number))
    pause()


def main():
    start()
    ledger = Ledger.remote()
    task = record.remote(path := folder("demos") / "episodes", ledger)
    pause.kill_node()
    return differs("episodes", outcome(task) or path.read_text(), "01234")


run(main)
