# Bug F7018: fixed.
"""LOST data, with one fault: a disk fails to write, and the program's own `os.fsync` says that all is well. An actor
appends records of 100 kB by `os.write`, on a thin volume whose pool runs out. A later call does `os.fsync`, which
succeeds. Only one record of 200 is on the disk, and nothing raises or warns. Right: a write or the `fsync` raises,
as in plain Python (the control).
"""

from tools.small_disks import *

RECORD_BYTES, RECORDS = 100_000, 200


class Recorder:
    def __init__(self, path):
        self.descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self):
        for number in range(RECORDS):
            os.write(self.descriptor, bytes([1 + number]) * RECORD_BYTES)

    def commit(self):
        os.fsync(self.descriptor)
        os.close(self.descriptor)
        return "committed"


def main():
    pool = memory_disk("pool", 30)
    disk = ext4_disk("thin", 200, within=pool, options="-O ^has_journal -N 64")
    free = shutil.disk_usage(pool).free
    open(f"{pool}/others", "wb").write(bytes(free - 5_000_000))
    if CONTROL:
        recorder = Recorder(f"{disk}/rollouts")
        said = attempt(lambda: (recorder.add(), recorder.commit())[1], 60)
    else:
        start()
        recorder = ray.remote(Recorder).remote(f"{disk}/rollouts")
        said = attempt(lambda: (get(recorder.add.remote()), get(recorder.commit.remote()))[1], 60)
    whole = 0
    with open(f"{disk}/rollouts", "rb") as file, contextlib.suppress(OSError):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        while file.read(RECORD_BYTES) == bytes([1 + whole]) * RECORD_BYTES:
            whole += 1
    print(f"the program was told {said!r}, and {whole} of {RECORDS} records are on the disk")
    return said == "committed" and whole < RECORDS


run(main)
