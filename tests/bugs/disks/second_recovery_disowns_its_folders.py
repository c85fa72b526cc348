# Bug F7046: fixed.
"""WRONG files and an ERROR, with a false warning. Two ordinary faults: a machine dies, and later the worker is
killed. An actor writes each checkpoint into a new folder, and renames that to `best`. It has no snapshot yet. It is
recovered on another machine, and then its worker is killed. Its own `best` is now called "another file". Each later
version goes to `.best.upwell-...`, so whoever reads `best` gets an old one. Right: `best` is the newest. `copytree`
fails alike, and a task too. If the new folder is from `mkdtemp`, the actor's next `rmtree("best")` raises
`FileNotFoundError` besides. The control has only the death.
"""

from tools.ext4_machines import *


@ray.remote
class Trainer:
    def save(self, step):
        os.mkdir(draft := f"{LOCAL}/draft")
        Path(draft, "weights").write_text(f"step {step}")
        shutil.rmtree(f"{LOCAL}/best", ignore_errors=True)
        os.rename(draft, f"{LOCAL}/best")
        return os.getpid()


def main():
    machines()
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.save.remote(1))
    kill_machine(2)
    pid = get(trainer.save.remote(2))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    print(outcome([trainer.save.remote(step) for step in (3, 4, 5)]))
    return differs("the best weights", [it.read_text() for it in disk(3).glob("best/*")], ["step 5"])


run(main)
