# Bug F1501: fixed.
"""An actor links a shared model into its own folder, and copies that folder. The model is updated, and the machine
dies. The copy had the later model. Right: v1."""

from tools.moves import *


@ray.remote
class Worker:
    def work(self):
        os.mkdir(f"{OWN}/run")
        os.symlink(f"{SHARED}/model", f"{OWN}/run/model")
        shutil.copytree(f"{OWN}/run", f"{OWN}/best")

    def look(self):
        return Path(f"{OWN}/best/model").read_text()


def main():
    machines()
    Path(f"{SHARED}/model").write_text("v1")
    worker = Worker.options(**on(2)).remote()
    get(worker.work.remote())
    Path(f"{SHARED}/model").write_text("v2")
    kill_machine(2)
    return differs(outcome(worker.look.remote()), "v1")


run(main)
