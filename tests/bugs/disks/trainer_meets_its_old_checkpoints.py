# Bug F1503: fixed.
"""A trainer stages each checkpoint in a local folder, renames that, and removes the one before. It moves to a second
machine and back. It found the folders that it had renamed and removed, and saving raised. Right: it sees only
step-3."""

from tools.lab import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


@ray.remote(resources={"lab": 1})
class Trainer:
    def save(self, step):
        os.mkdir(f"{OWN}/staging")
        np.save(f"{OWN}/staging/{step}.npy", [step])
        time.sleep(2 * (step == 1))
        os.rename(f"{OWN}/staging", f"{OWN}/step-{step}")
        shutil.rmtree(f"{OWN}/step-{step - 1}", ignore_errors=True)

    def learn(self):
        return sum(range(5_000_000))

    def saved(self):
        return sorted(os.listdir(OWN))


def main():
    machines()
    trainer = Trainer.remote()
    get(trainer.save.remote(0))
    calls = [trainer.save.remote(step) for step in (1, 2)]
    kill_machine(first := holder("staging/1.npy"))
    get(calls)
    CONTROL or boot(first)
    end = time.monotonic() + 10
    while time.monotonic() < end:
        get(trainer.learn.remote())
    ready()
    kill_machine(5 - first)
    try:
        error = get(trainer.save.remote(3))
    except OSError as raised:
        error = type(raised).__name__
    saved = get(trainer.saved.remote())
    print("error", error, "sees", saved, "expected ['step-3']")
    return bool(error) or saved != ["step-3"]


run(main)
