# Bug F975: fixed.
"""A library begins a file afresh, keeps it open, and counts its chunks by reading it back. Its actor dies just after it
has added some. Restored from the last output snapshot, it read the later count. Right: each chunk is counted once."""

import ctypes

from harness import *
from harness import _kill_all
from tools.pauses import *


@ray.remote
class Frame:
    def __init__(self, place):
        self.library, self.place = ctypes.CDLL(None), place
        self.file = self.library.open(bytes(place / "frame"), os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)

    def by_header(self):
        self.library.pread(self.file, count := ctypes.create_string_buffer(1), 1, ctypes.c_long(0))
        self.library.pwrite(self.file, bytes([count.raw[0] + 1]), 1, ctypes.c_long(0))

    def by_size(self):
        self.library.write(self.file, bytes([self.library.lseek(self.file, ctypes.c_long(0), os.SEEK_END) + 1]), 1)

    async def add(self, way, count):
        for _ in range(count):
            getattr(self, way)()
        while count > 1 and not (self.place / "go").exists():
            time.sleep(0.1)


def main():
    start()
    frames = []
    for way in "by_header", "by_size":
        frame, path = Frame.remote(place := folder(way)), place / "frame"
        get(frame.add.remote(way, 1))
        added = frame.add.remote(way, 4)
        assert until(lambda path=path: path.read_bytes()[-1] == 5, 60)
        for process in [] if CONTROL else psutil.process_iter(["open_files"]):
            if any(it.path == str(path) for it in process.info["open_files"] or ()):
                _kill_all([process])
        (place / "go").touch()
        get(added, 90)
        frames.append(list(path.read_bytes()))
    return differs("frames", frames, [[5], [1, 2, 3, 4, 5]])


run(main)
