# Bug F5: fixed.
"""A task reports what it finds in a large file that it has mapped. The file is changed in place, and the task's worker
dies. The replay read the new values. Right: the task returns what it reported."""

from harness import *
from tools.pauses import *


@ray.remote
def scan(path, ledger, pause):
    weights, seen = np.memmap(path, np.uint8, "r"), []
    for place in range(3):
        seen.append(int(weights[place]))
        ray.get(ledger.add.remote(seen[-1]))
    pause()
    return seen


def main():
    start()
    (path := folder("data") / "weights").touch()
    os.truncate(path, 40 << 20)
    task = scan.remote(path, ledger := Ledger.remote(), pause := Pause(DIR))
    pause.wait()
    with open(path, "r+b") as file:
        file.write(b"\1\1\1")
    pause.kill_worker()
    return differs("values", [outcome(task), outcome(ledger.read.remote())], [[0, 0, 0]] * 2)


run(main)
