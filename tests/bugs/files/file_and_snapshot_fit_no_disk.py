# Bug F5: open.
# Symptom: "totals: got ['NondeterminismError"
"""A task reads a file, and reports what it found. The disks have no room for that file, nor for a snapshot. The file is
changed, and the worker dies. The replay reads the new file, and fails. Right: the task returns what it reported."""

import random

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def scan(path, ledger):
    _ballast = random.Random(0).randbytes(100 << 20)
    ones = path.read_bytes().count(1)
    ray.get(ledger.add.remote(ones))
    pause()
    return ones


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "none", DIR], check=True)
    start()
    (path := folder("data") / "weights").touch()
    os.truncate(path, 20 << 20)
    ledger = Ledger.remote()
    task = scan.remote(path, ledger)
    pause.wait()
    with open(path, "r+b") as file:
        file.write(b"\1")
    pause.kill_worker()
    totals = [outcome(task), *outcome(ledger.read.remote())]
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs("totals", totals, [0, 0])


run(main)
