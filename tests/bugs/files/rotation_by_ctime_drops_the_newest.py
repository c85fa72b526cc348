# Bug F1502: fixed.
"""A trainer keeps its three newest checkpoints on its machine's disk, by their `ctime`. The machine dies after a
snapshot. They came back in the order of their names, so the next rotation removed 10 and kept 8."""

from tools.lab import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


@ray.remote(resources={"lab": 1})
class Trainer:
    def save(self, step):
        time.sleep(0.05)
        np.save(f"{OWN}/{step}.npy", [step])
        saved = sorted(Path(OWN).glob("*.npy"), key=os.path.getctime)
        for old in saved[:-3]:
            old.unlink()
        return [int(path.stem) for path in saved[-3:]]

    def learn(self):
        return sum(range(5_000_000))


def main():
    machines()
    trainer = Trainer.remote()
    get([trainer.save.remote(step) for step in range(7, 11)])
    end = time.monotonic() + 10
    while time.monotonic() < end:
        get(trainer.learn.remote())
    kill_machine(holder("10.npy"))
    kept = get(trainer.save.remote(11))
    print("kept", kept, "expected [9, 10, 11]")
    return kept != [9, 10, 11]


run(main)
