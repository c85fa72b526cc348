# Bug F7026: fixed.
"""LOST actor, or an ERROR in place of a result. One ordinary fault: a machine dies. An actor makes a folder on its
machine's disk, goes into it, and later renames it, as when a run is given its name. It writes by relative paths. On
the next machine its replay raises `FileNotFoundError`, so it dies for good. Right: it goes on, with all its lines. A
task fails alike. On a disk that is still there all is right. The control kills nothing.
"""

from tools.ext4_machines import *


@ray.remote
class Trainer:
    def __init__(self):
        os.mkdir(f"{LOCAL}/new-run")
        os.chdir(f"{LOCAL}/new-run")
        os.rename(f"{LOCAL}/new-run", f"{LOCAL}/run-7")

    def step(self, number):
        Path(f"step-{number}").write_text("done")
        return sorted(os.listdir())


def main():
    machines()
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.step.remote(0))
    if not CONTROL:
        kill_machine(2)
    return differs("its files", outcome(trainer.step.remote(1)), ["step-0", "step-1"])


run(main)
