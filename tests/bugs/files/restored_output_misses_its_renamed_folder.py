# Bug F7023: fixed.
"""LOST data, in silence. One ordinary fault: a killed worker. An actor has a file open by "w" when its snapshot is
taken. It then renames the file's folder. Its worker is killed. No line that it writes from then on reaches the file.
Right: all lines. A task with a savepoint fails alike, on any disk. With "a" all is right. It looks like
`log_in_a_renamed_folder_goes_nowhere`, which needs no snapshot and has another cause. The control kills nothing.
"""

from pathlib import Path

from tools.snapshots import *


@ray.remote(checkpoint="snapshot")
class Trainer:
    def __init__(self):
        os.mkdir(f"{DIR}/unnamed")
        self.log = open(f"{DIR}/unnamed/log", "w", buffering=1)

    def rest(self):
        time.sleep(0.3)

    def step(self, number):
        if number == 1:
            os.rename(f"{DIR}/unnamed", f"{DIR}/run-7")
        print(number, file=self.log)
        return os.getpid()


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.step.remote(0))
    await_snapshot(trainer)
    pid = get([trainer.step.remote(number) for number in (1, 2)])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get([trainer.step.remote(number) for number in range(3, 10)])
    print(f"the log has {(lines := Path(DIR, 'run-7', 'log').read_text().split())}, right is 0 to 9")
    return lines != list("0123456789")


run(main)
