# Bug F7021: fixed.
"""LOST data, in silence. One ordinary fault: a killed worker. An actor's constructor makes its run's folder under a
draft name, opens its log there, and renames the folder. Its worker is killed before its first snapshot. No line that
it writes from then on reaches the log, though each call succeeds. Right: all lines. It is so on any disk, for a task
too, and with "w" or "a". A `NamedTemporaryFile` that is renamed while open fails alike, and so does a file that is
linked to its name and then unlinked. The control kills nothing.
"""

from pathlib import Path

from harness import *


@ray.remote
class Trainer:
    def __init__(self):
        os.mkdir(f"{DIR}/run.draft")
        self.log = open(f"{DIR}/run.draft/log", "a", buffering=1)
        os.rename(f"{DIR}/run.draft", f"{DIR}/run-7")

    def step(self, number):
        print(number, file=self.log)
        return os.getpid()


def main():
    start()
    trainer = Trainer.remote()
    pid = get([trainer.step.remote(number) for number in range(3)])[0]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get([trainer.step.remote(number) for number in range(3, 10)])
    lines = Path(DIR, "run-7", "log").read_text().split()
    print(f"the log has {lines}, right is 0 to 9")
    return lines != list("0123456789")


run(main)
