# Bug F2709: fixed.
"""An actor has an image while native code is writing its file. It writes more, closes the file, and writes another
version. The replay from that image makes the native write again, in the new version. Right: that stays as it was."""

import ctypes

from harness import *


@ray.remote
class Solver:
    def __init__(self, path):
        self.path, self.file = path, open(path, "wb")
        self.descriptor = self.file.fileno()

    def draw(self):
        """So that its reply has an image."""
        ctypes.CDLL(None).getentropy(ctypes.create_string_buffer(4), 4)

    def write(self, data):
        ctypes.CDLL(None).write(self.descriptor, data, len(data))

    def finish(self):
        self.file.close()
        Path(self.path).write_text("done")

    def pid(self):
        return os.getpid()


def main():
    start()
    solver = Solver.remote(path := f"{DIR}/status")
    pid = get(solver.pid.remote())
    get([solver.write.remote(b"1"), solver.draw.remote(), solver.write.remote(b"2"), solver.finish.remote()])
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(solver.draw.remote())
    return differs(Path(path).read_text(), "done")


run(main)
