# Bug F5: fixed.
"""A task reads a file that the disks have no room to record, and reports what it found. The file is changed, and the
task's worker dies. The replay read the new file, and failed. Right: the task returns what it reported."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def scan(path, ledger):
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
