# Bug F1502: fixed.
"""An actor makes a file on its machine's disk, and a hard link to it. The machine dies. The link was gone. Right: it
shows what is written to the file."""

from tools.shared_folder import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


@ray.remote(checkpoint="pickle_every_call")
class Trainer:
    def __init__(self):
        Path(OWN, "weights").write_text("step 0")
        os.link(f"{OWN}/weights", f"{OWN}/latest")

    def work(self):
        return sum(range(3_000_000))

    def save(self, step):
        Path(OWN, "weights").write_text(f"step {step}")
        return Path(OWN, "latest").read_text()


def main():
    doomed = machines()[-1]
    trainer = on(doomed, Trainer).remote()
    assert get(trainer.save.remote(1)) == "step 1"
    keep_busy([trainer], 1)
    kill(doomed)
    return differs(answer(trainer.save.remote(2)), "step 2")


run(main)
