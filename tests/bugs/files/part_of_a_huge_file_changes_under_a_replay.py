# Bug F5: fixed.
"""A task reads the first 32 MB of a file of 300 MB, and reports what it found. The file is changed, and the task's
node dies. The replay reads the new file. Right: the task returns what it reported."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def scan(path, ledger):
    with open(path, "rb") as file:
        total = file.read(32 << 20).count(1)
        ray.get(ledger.add.remote(total))
    pause()
    return total


def main():
    start()
    (path := folder("data") / "weights").touch()
    os.truncate(path, 300 << 20)
    ledger = Ledger.remote()
    task = scan.remote(path, ledger)
    pause.wait()
    with open(path, "r+b") as file:
        file.seek(20 << 20)
        file.write(b"\1")
    pause.kill_node()
    return differs("totals", [outcome(task), *outcome(ledger.read.remote())], [0, 0])


run(main)
