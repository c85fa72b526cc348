# Bug K7709: fixed.
"""WRONG, in silence. One ordinary fault: a machine dies. Each machine has its own shard of the data at the same
path, on its own disk. The disks were set up alike, so the files have one inode number. A pickled actor is reading
machine 2's, and is recovered on machine 3. It goes on in machine 3's file, though its pickle has a copy of its own.
Right: the rest of its own file, as in the control. The control has the same death, but machine 3's file has another
inode number.
"""

from tools.ext4_machines import *


@ray.remote(checkpoint="pickle_every_call")
class Loader:
    def __init__(self, path):
        self.file = open(path)

    def take(self):
        return self.file.readline().strip()


def main():
    machines()
    if CONTROL:
        (disk(3) / "other").touch()
    for n in 2, 3:
        (disk(n) / "shard").write_text("".join(f"machine {n} row {row}\n" for row in range(100)))
    loader = Loader.options(**on(2)).remote(f"{LOCAL}/shard")
    rows = get([loader.take.remote() for _ in range(2)])
    kill_machine(2)
    rows += get([loader.take.remote() for _ in range(2)])
    return differs("its rows", rows, [f"machine 2 row {row}" for row in range(4)])


run(main)
