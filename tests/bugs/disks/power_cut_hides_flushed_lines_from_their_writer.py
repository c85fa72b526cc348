# Bug F7413: fixed.
"""WRONG, in silence, from one power cut. An actor keeps a file open with "w" on its machine's disk, and each call
flushes a line to it. The power fails, and the machine comes back. The replay puts the lost lines back only at that
handle's next write. A call that first reads the file by its name finds it empty, and a copy of it is empty for good.
Right: the three lines that answered calls had flushed. The control has no fault.
"""

from tools.ext4_machines import *


@ray.remote
class Writer:
    def __init__(self):
        self.file = open(f"{LOCAL}/results", "w")

    def add(self, number):
        print(number, file=self.file, flush=True)

    def export(self):
        shutil.copy(f"{LOCAL}/results", f"{SHARED}/exported")
        return Path(LOCAL, "results").read_text().split()


def main():
    machines()
    writer = Writer.options(**on(2)).remote()
    get([writer.add.remote(it) for it in range(3)])
    if not CONTROL:
        kill_machine(3)  # So that it comes back to the same disk.
        kill_machine(2)
        drop_unsynced(2)
        boot(2)
    found = get(writer.export.remote()), Path(SHARED, "exported").read_text().split()
    return differs("what it reads, and its copy", found, (["0", "1", "2"],) * 2)


run(main)
