"""A tracker stamps each row with pandas' clock, and a dashboard reads the newest rows as they come."""

import pandas as pd

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Tracker:
    def __init__(self):
        self.rows = []

    def log(self, step, loss):
        self.rows.append({"step": step, "loss": loss, "at": pd.Timestamp.now(tz="UTC")})

    def table(self, last=None):
        return pd.DataFrame(self.rows[-last:] if last else self.rows).set_index("step")


def main(trial):
    tracker = Tracker.remote()

    def log(step):
        tracker.log.remote(step, 1 / (step + 1))
        return tracker.table.remote(last=1)

    shown = pd.concat(trial.drive(log, node_of("Tracker")))
    kept = trial.get(tracker.table.remote())
    same("rows", kept.itertuples(), shown.itertuples())


if __name__ == "__main__":
    run(main)
