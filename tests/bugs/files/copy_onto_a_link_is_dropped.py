# Bug F1501: fixed.
"""An actor copies a shared model onto a symbolic link to a file of its own, and its machine dies. The file had its
contents from before the copy. Right: v1."""

from tools.moves import *


@ray.remote
class Worker:
    def work(self):
        Path(f"{OWN}/slot").write_text("v0")
        os.symlink("slot", f"{OWN}/current")
        shutil.copy(f"{SHARED}/model", f"{OWN}/current")

    def look(self):
        return Path(f"{OWN}/current").read_text()


def main():
    machines()
    Path(f"{SHARED}/model").write_text("v1")
    worker = Worker.options(**on(2)).remote()
    get(worker.work.remote())
    kill_machine(2)
    return differs(outcome(worker.look.remote()), "v1")


run(main)
