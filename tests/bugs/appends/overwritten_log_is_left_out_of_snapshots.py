# Bug F7027: fixed.
"""LOST data. One ordinary fault: a machine dies. An actor makes a file on its machine's disk by appending to it, and
later copies a longer one over it, as when a log is restored. It gets a snapshot, and is recovered on another
machine. The file there has only what was appended at first, and a warning calls it "another file". Right: what was
copied. A task with a savepoint loses it in silence. The control makes the file by "w".
"""

from tools.ext4_machines import *


@ray.remote(checkpoint="snapshot")
class Trainer:
    def __init__(self):
        with open(f"{LOCAL}/history", "w" if CONTROL else "a") as file:
            file.write("a new run\n")

    def resume(self, path):
        shutil.copyfile(path, f"{LOCAL}/history")

    def work(self):
        time.sleep(0.3)

    def history(self):
        return Path(LOCAL, "history").read_text()


def main():
    machines()
    Path(SHARED, "history").write_text(old := "epoch 1\nepoch 2\nepoch 3\n")
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.resume.remote(f"{SHARED}/history"))
    for _ in range(25):
        get(trainer.work.remote())
    until(lambda: get(trainer.work.remote()) or "snapshot" in ask("list", "actors")[1])
    kill_machine(2)
    return differs("its history", repr(outcome(trainer.history.remote())), repr(old))


run(main)
