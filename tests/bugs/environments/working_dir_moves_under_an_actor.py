# Bug G12: fixed.
"""An actor reads a file of its `working_dir`, a line in each call. Its node dies, and the others have another
TMPDIR. The actor is dead for good, though the file is there. It should go on with the next line."""

from tools.placement import *


@ray.remote
class Reader:
    def __init__(self):
        self.file = open("rows.txt")

    def next(self):
        time.sleep(0.2)
        return int(self.file.readline())


def main():
    address = up(3)
    ray.init(address=address)
    rows = folder_with({"rows.txt": "".join(f"{row}\n" for row in range(100))})
    scratch = tempfile.mkdtemp(dir=DIR)
    node = join(address, "--cpus", 2, TMPDIR=scratch)
    reader = Reader.options(scheduling_strategy=on(node), runtime_env={"working_dir": rows}).remote()
    get([reader.next.remote() for _ in range(25)])
    kill(node)
    if not CONTROL:
        shutil.rmtree(scratch)  # It was on that machine.
    return differs(answer(reader.next.remote()), 25)


run(main)
