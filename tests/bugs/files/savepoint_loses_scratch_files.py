# Bug F95: fixed.
"""Tasks and a method write scratch files by way of C, make a call, and read the files. After their workers' deaths they
go on from savepoints, and find the files gone, or with later contents. Right: each reads what it had written."""

from harness import *
from tools.pauses import *

import ctypes


def write(path, number, flags=0):
    """As HDF5 does, it first opens the file as it is."""
    library = ctypes.CDLL(None)
    library.close(library.open(bytes(path), os.O_RDWR))
    descriptor = library.open(bytes(path), os.O_RDWR | os.O_CREAT | flags, 0o644)
    library.write(descriptor, bytes([number]), 1)
    library.close(descriptor)


def read(path):
    library = ctypes.CDLL(None)
    library.read(descriptor := library.open(bytes(path), os.O_RDONLY), number := ctypes.create_string_buffer(1), 1)
    library.close(descriptor)
    return number.raw[0]


def rewritten(home, ledger, pause):
    total = 0
    for number in 1, 2, 4:
        write(home / "part", number, os.O_TRUNC)
        if number == 4:
            pause()
        ray.get(ledger.add.remote(repr(ledger.add)))
        total += read(home / "part")
    return total


def removed(home, ledger, pause):
    write(home / "part", 7)
    ray.get(ledger.add.remote(0))
    number = read(home / "part")
    (home / "part").unlink()
    pause()
    return number


def temporary(home, ledger, pause):
    with tempfile.TemporaryDirectory(dir=home) as scratch:
        write(Path(scratch, "part"), 7)
        ray.get(ledger.add.remote(0))
        number = read(Path(scratch, "part"))
    pause()
    return number


@ray.remote
class Runner:
    def run(self, job, *args):
        return job(*args)


def main():
    start()
    ledger, runner, results = Ledger.remote(), Runner.remote(), []
    for job in rewritten, removed, temporary:
        args = (home := folder(job.__name__)), ledger, (pause := Pause(home))
        ref = runner.run.remote(job, *args) if job is temporary else ray.remote(job).remote(*args)
        pause.kill_worker()
        results.append(outcome(ref))
    return differs("numbers", results, [7, 7, 7])


run(main)
