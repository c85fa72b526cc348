# Bug F7045: fixed.
"""WRONG file, with a false warning. Two ordinary faults: a machine dies, and later the worker is killed. An actor
saves its checkpoint in the usual way: `NamedTemporaryFile`, then `os.replace`. It has no snapshot yet. It is
recovered on another machine, and then its worker is killed. From then on `model` stays as it was, for the actor's
whole life. Each new checkpoint goes to `.model.upwell-...`, and whoever loads `model` gets the old one. The warning
says that it "is another file". Right: `model` is the newest. With a fixed temporary name all is right. A task gets
the warning too, and has the name back at its next `os.replace`. The control has only the death.
"""

from tools.ext4_machines import *


@ray.remote
class Trainer:
    def save(self, step):
        with tempfile.NamedTemporaryFile("w", dir=LOCAL, delete=False) as file:
            file.write(f"step {step}")
        os.replace(file.name, f"{LOCAL}/model")
        return os.getpid()


def main():
    machines()
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.save.remote(1))
    kill_machine(2)
    pid = get(trainer.save.remote(2))
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get([trainer.save.remote(step) for step in (3, 4, 5)])
    return differs("the checkpoint", (disk(3) / "model").read_text(), "step 5")


run(main)
