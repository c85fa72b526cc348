# Bug F1505: fixed.
"""A trainer appends to a log on its machine's disk. It moves to a second machine and, after a snapshot, back. The rows
that it wrote on the second were gone. Right: rows 0 to 5."""

from tools.lab import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1"


@ray.remote(resources={"lab": 1})
class Trainer:
    def log(self, step):
        with open(f"{OWN}/metrics.jsonl", "a") as file:
            print(json.dumps({"step": step}), file=file)

    def learn(self):
        return sum(range(5_000_000))

    def history(self):
        return [json.loads(line)["step"] for line in Path(OWN, "metrics.jsonl").read_text().splitlines()]


def main():
    machines()
    trainer = Trainer.remote()
    get([trainer.log.remote(step) for step in (0, 1)])
    kill_machine(first := holder("metrics.jsonl"))
    get([trainer.log.remote(step) for step in (2, 3)])
    CONTROL or boot(first)
    end = time.monotonic() + 10
    while time.monotonic() < end:
        get(trainer.learn.remote())
    ready()
    kill_machine(5 - first)
    get([trainer.log.remote(step) for step in (4, 5)])
    rows = get(trainer.history.remote())
    print("rows", rows, "expected 0 to 5")
    return rows != list(range(6))


run(main)
