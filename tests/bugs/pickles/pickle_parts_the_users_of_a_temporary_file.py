# Bug K7705: fixed.
"""LOST data, in silence. One ordinary fault: a node dies. A pickled actor has one file with no name
(`TemporaryFile`, or removed once open), and two ways to it: a writer and a reader, a file and its map, or two maps.
The pickle copies the contents for each, so after a restore they are separate, and what is written by one is never
seen by the other. Right: they stay one file, or the pickle is refused. The control kills nothing.
"""

import mmap

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Spool:
    def __init__(self, folder):
        self.writer, self.reader = open(f"{folder}/spool", "wb", 0), open(f"{folder}/spool", "rb", 0)
        os.remove(f"{folder}/spool")
        self.file = tempfile.TemporaryFile(dir=folder, buffering=0)
        self.file.truncate(4)
        self.map = mmap.mmap(self.file.fileno(), 4)

    def add(self, number):
        self.writer.write(b"%d" % number)
        self.map[number] = number + 1
        return self.reader.read(), os.pread(self.file.fileno(), 4, 0)


def main():
    start(4)
    spool = Spool.remote(DIR)
    get([spool.add.remote(number) for number in range(3)])
    kill(node_of("actors", "Spool"))
    return differs(get(spool.add.remote(3)), (b"3", bytes([1, 2, 3, 4])))


run(main)
