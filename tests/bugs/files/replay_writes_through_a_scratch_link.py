# Bug F7025: fixed.
"""LOST data, in silence. One ordinary fault: a killed worker. An actor's call works in a `TemporaryDirectory`, in
which `out` is a symbolic link to the results, and writes `out/best`. A later call writes a better one straight to
the results. Its worker is killed. `best` is then the first one again. Right: the later one. A task fails alike, on
any disk. The control kills nothing.
"""

from pathlib import Path

from harness import *

RESULTS = Path(DIR, "results")


@ray.remote
class Trainer:
    def warm_up(self):
        with tempfile.TemporaryDirectory(dir=DIR) as folder:
            os.symlink(RESULTS, f"{folder}/out")
            Path(folder, "out", "best").write_text("after the warm-up")

    def train(self):
        (RESULTS / "best").write_text("after the training")

    def pid(self):
        return os.getpid()


def main():
    start()
    RESULTS.mkdir()
    trainer = Trainer.remote()
    pid = get([trainer.warm_up.remote(), trainer.train.remote(), trainer.pid.remote()])[-1]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(trainer.pid.remote())
    print(f"best is from {(found := (RESULTS / 'best').read_text())!r}, right is 'after the training'")
    return found != "after the training"


run(main)
