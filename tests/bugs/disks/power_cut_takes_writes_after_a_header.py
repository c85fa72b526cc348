# Bug F7406: fixed.
"""LOST, in silence, from one power cut. An actor keeps a file open on its machine's disk. Each call updates a count
in its header, adds a record and makes a call. The power fails in the first call after a checkpoint, and the machine
comes back. The replay takes the header that the checkpoint had synced for another's version of the file, and so
makes none of the lost writes again. The call returns, and its record is not there. Right: four records. The control
has no fault.
"""

from tools.ext4_machines import *


@ray.remote(num_cpus=0)
def report():
    pass


@ray.remote(checkpoint="pickle_every_call")
class Recorder:
    def __init__(self):
        self.file, self.count = open(f"{LOCAL}/records", "wb"), 0

    def add(self):
        self.count += 1
        self.file.seek(0)
        self.file.write(b"%04d" % self.count)
        self.file.seek(0, os.SEEK_END)
        self.file.write(b" r%d" % self.count)
        self.file.flush()
        ray.get(report.remote())
        if self.count == 4:
            pause_at("add")

    def end(self):
        self.file.close()
        return open(f"{LOCAL}/records", "rb").read()


def main():
    machines()
    recorder = Recorder.options(**on(2)).remote()
    get([recorder.add.remote() for _ in range(3)])
    last = recorder.add.remote()
    reached("add")
    if not CONTROL:
        kill_machine(3)  # So that it comes back to the same disk.
        kill_machine(2)
        drop_unsynced(2)
        boot(2)
    release("add")
    get(last)
    return differs("its file", get(recorder.end.remote()), b"0004 r1 r2 r3 r4")


run(main)
