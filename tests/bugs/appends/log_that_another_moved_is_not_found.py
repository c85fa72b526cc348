# Bug F7053: fixed.
"""ERROR in place of a result, or lines in the wrong file. One ordinary fault: a killed worker. An actor keeps a log
open in its run's folder. The driver renames that folder, as when a run is given its name. The actor's worker is
killed. Each later write raises `FileNotFoundError`. Right: the lines go to the log, as with no fault. If only the
file is renamed, the later lines silently go to a new file at the old name. A task fails alike. The control kills
nothing.
"""

from pathlib import Path

from harness import *


@ray.remote
class Trainer:
    def __init__(self):
        self.log = open(f"{DIR}/unnamed/log", "a", buffering=1)

    def step(self, number):
        print(number, file=self.log)
        return os.getpid()


def main():
    start()
    os.mkdir(f"{DIR}/unnamed")
    trainer = Trainer.remote()
    get(trainer.step.remote(1))
    os.rename(f"{DIR}/unnamed", f"{DIR}/run-7")
    pid = get(trainer.step.remote(2))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    try:
        get(trainer.step.remote(3))
    except FileNotFoundError as error:
        print(str(error).strip().splitlines()[-2:])
    print(f"the log has {(lines := Path(DIR, 'run-7', 'log').read_text().split())}, right is 1 to 3")
    return lines != ["1", "2", "3"]


run(main)
