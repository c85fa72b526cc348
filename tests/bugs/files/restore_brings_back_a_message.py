# Bug F95: fixed.
"""A task leaves a message in a file, and has a savepoint for what C has written elsewhere. Another takes the message,
and the task's worker dies. The restore put the file back. Right: it stays gone."""

from harness import *
from tools.pauses import *

import ctypes

pause = Pause(DIR)


@ray.remote
def work(place, ledger):
    library = ctypes.CDLL(None)
    (place / "message").write_text("once")
    descriptor = library.open(bytes(place / "table"), os.O_RDWR)
    library.write(descriptor, b"7", 1)
    library.close(descriptor)
    ray.get(ledger.add.remote(0))
    pause()


def main():
    start()
    (place := folder("outbox")).joinpath("table").touch()
    task = work.remote(place, Ledger.remote())
    pause.wait()
    (place / "message").unlink()
    pause.kill_worker()
    return differs("files", outcome(task) or os.listdir(place), ["table"])


run(main)
