# Bug F5: fixed.
"""A task reads all of a file of 300 MB into memory, and reports what it found. The file is changed, and the task's node
dies. The replay reads the new file. Right: the task returns what it reported."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def scan(path, ledger):
    weights = path.read_bytes()
    ray.get(ledger.add.remote(weights.count(1)))
    pause()
    return weights.count(1)


def main():
    start()
    (path := folder("data") / "weights").touch()
    os.truncate(path, 300 << 20)
    ledger = Ledger.remote()
    task = scan.remote(path, ledger)
    pause.wait()
    with open(path, "r+b") as file:
        file.write(b"\1")
    pause.kill_node()
    return differs("totals", [outcome(task), *outcome(ledger.read.remote())], [0, 0])


run(main)
