# Bug F13: fixed.
"""A task adds three slow episodes to a file by way of C, makes no call, and loses its node. Its replay adds
them again. Right: the file has each once."""

from harness import *
from tools.pauses import *

import ctypes

pause = Pause(DIR)


@ray.remote
def record(path):
    library = ctypes.CDLL(None)
    for number in range(3):
        time.sleep(1.2)
        descriptor = library.open(bytes(path), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        library.write(descriptor, b"%d" % number, 1)
        library.close(descriptor)
    pause()


def main():
    start()
    task = record.remote(path := folder("demos") / "episodes")
    pause.kill_node()
    return differs("episodes", outcome(task) or path.read_text(), "012")


run(main)
