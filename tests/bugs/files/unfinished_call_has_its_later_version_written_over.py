# Bug F2709: fixed.
"""An actor has an image while native code is writing its file. A later call closes the file, writes another version,
and is killed. The replay makes a native write again, in the new version. Right: that stays as it was."""

import ctypes

from harness import *
from tools.pauses import Pause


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

    def finish(self, pause):
        self.file.close()
        Path(self.path).write_text("done")
        pause()


def main():
    start()
    solver = Solver.remote(path := f"{DIR}/status")
    get([solver.write.remote(b"1"), solver.draw.remote(), solver.write.remote(b"2")])
    finished = solver.finish.remote(pause := Pause(DIR))
    pause.kill_worker()
    get(finished)
    return differs(Path(path).read_text(), "done")


run(main)
