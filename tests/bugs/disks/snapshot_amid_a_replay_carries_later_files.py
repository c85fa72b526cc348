# Bug F7419: fixed.
"""An actor's worker is killed, and it gets a snapshot amid its replay. That had its files as later calls had left them.
Its machine then dies, and those calls are replayed on top. Right: the backup has the first version."""

from tools.ext4_machines import *

MODEL, BACKUP, SIGN = f"{LOCAL}/model", f"{LOCAL}/backup", f"{SHARED}/recovered"


@ray.remote
class Trainer:
    def __init__(self):
        Path(MODEL).write_text("first")

    def work(self):
        with ray.unrecorded(saves=False):
            os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.1" if os.path.exists(SIGN) else "1000"
        time.sleep(0.4)

    def save(self):
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1000"
        shutil.copy(MODEL, BACKUP)
        Path(MODEL).write_text("second")

    def pid(self):
        return os.getpid()

    def files(self):
        return [Path(it).read_text() for it in (BACKUP, MODEL)]


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1000"
    machines()
    trainer = Trainer.options(**on(2)).remote()
    get([trainer.work.remote() for _ in range(20)] + [trainer.save.remote()])
    Path(SIGN).touch()
    CONTROL or os.kill(get(trainer.pid.remote()), signal.SIGKILL)
    get(trainer.files.remote())
    print(ask("list", "actors")[1])
    kill_machine(2)
    return differs("its files", outcome(trainer.files.remote()), ["first", "second"])


run(main)
