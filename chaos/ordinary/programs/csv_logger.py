"""A logger keeps a CSV file open, flushes it now and then, and appends to a file of JSON lines."""

import csv
import json
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Logger:
    def __init__(self, folder):
        self.folder, self.file = folder, open(folder / "progress.csv", "w", newline="")  # noqa: SIM115
        self.writer = csv.DictWriter(self.file, ["step", "time"])
        self.writer.writeheader()

    def log(self, step):
        row = {"step": step, "time": time.time()}
        self.writer.writerow(row)
        if step % 25 == 0:
            self.file.flush()
            with open(self.folder / "events.jsonl", "a") as events:
                events.write(json.dumps(row) + "\n")
        return row

    def close(self):
        self.file.close()


def main(trial):
    logger = Logger.remote(trial.folder)
    told = trial.drive(logger.log.remote, node_of("Logger"))
    trial.get(logger.close.remote())
    with open(trial.folder / "progress.csv") as file:
        same("rows", [{"step": int(row["step"]), "time": float(row["time"])} for row in csv.DictReader(file)], told)
    same("events", map(json.loads, (trial.folder / "events.jsonl").read_text().splitlines()), told[::25])


if __name__ == "__main__":
    run(main)
