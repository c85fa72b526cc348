# Bug F7038: fixed.
"""LOST data, in silence. Two ordinary faults: a machine dies and comes back, and the work returns to it. An actor
makes a folder on its machine's disk, works, and then writes a file there. On a second machine it gets a snapshot
amid its replay, ahead of that write, and none later. Back on the first machine the file is gone. Right: it is there.
`UPWELL_SNAPSHOT_INTERVAL_S` only puts the snapshot there, and keeps later ones away. The control has only the first
death.
"""

from tools.ext4_machines import *


@ray.remote
class Trainer:
    def __init__(self):
        os.mkdir(f"{LOCAL}/run-7")

    def work(self):
        time.sleep(0.4)

    def save(self):
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1000"
        Path(LOCAL, "run-7", "weights").write_text("0.97")

    def files(self):
        return sorted(os.listdir(f"{LOCAL}/run-7"))


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1000"
    machines()
    kill_machine(3)
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.1"
    boot(3)
    ready()
    trainer = Trainer.options(**on(2)).remote()
    get([trainer.work.remote() for _ in range(20)] + [trainer.save.remote()])
    kill_machine(2)
    get(trainer.files.remote())
    print(ask("list", "actors")[1])
    if not CONTROL:
        boot(2)
        ready()
        kill_machine(3)
    return differs("its files", outcome(trainer.files.remote()), ["weights"])


run(main)
