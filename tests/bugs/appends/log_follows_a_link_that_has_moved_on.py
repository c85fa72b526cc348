# Bug F7022: fixed.
"""LOST and WRONG data, in silence. One ordinary fault: a killed worker. An actor opens `latest/log`, where `latest`
is a symbolic link to its run's folder. The next run then points `latest` at its own. The actor's worker is killed.
Its later lines go to the new run's log. Right: they go to its own, as with no fault. A task fails alike, on any
disk, and after a death too. If the link leads to no folder by then, the write raises. The control kills nothing.
"""

from pathlib import Path

from harness import *


@ray.remote
class Trainer:
    def __init__(self):
        self.log = open(f"{DIR}/latest/log", "a", buffering=1)

    def step(self, number):
        print(number, file=self.log)
        return os.getpid()


def begin_run(name):
    os.mkdir(f"{DIR}/{name}")
    Path(DIR, name, "log").touch()
    os.symlink(name, f"{DIR}/new")
    os.replace(f"{DIR}/new", f"{DIR}/latest")


def main():
    start()
    begin_run("run1")
    trainer = Trainer.remote()
    pid = get(trainer.step.remote(1))
    begin_run("run2")
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(trainer.step.remote(2))
    logs = [Path(DIR, name, "log").read_text().split() for name in ("run1", "run2")]
    print(f"the two logs have {logs}, right is [['1', '2'], []]")
    return logs != [["1", "2"], []]


run(main)
