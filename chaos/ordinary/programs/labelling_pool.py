"""An actor feeds a pool of labellers from a file that it reads bit by bit, and puts their rows on a util.Queue."""

import gzip
import json
import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same
from upwell.util import ActorPool
from upwell.util.queue import Queue


@ray.remote
class Labeller:
    def label(self, line):
        time.sleep(random.uniform(0, 0.005))
        return json.loads(line)["clip"], random.choice(["walk", "fall"])


@ray.remote
class Feeder:
    def __init__(self, path, output):
        self.file, self.output = gzip.open(path, "rt"), output  # noqa: SIM115
        self.pool = ActorPool([Labeller.remote() for _ in range(2)])

    def feed(self):
        lines = [self.file.readline() for _ in range(3)]
        rows = list(self.pool.map_unordered(lambda labeller, line: labeller.label.remote(line), lines))
        self.output.put(rows)
        return rows


def main(trial):
    path, output = trial.folder / "clips.jsonl.gz", Queue()
    with gzip.open(path, "wt") as file:
        file.writelines(json.dumps({"clip": clip}) + "\n" for clip in range(50000))
    feeder = Feeder.remote(path, output)
    batches = trial.drive(lambda _: feeder.feed.remote(), node_of("Feeder"), worker_of("Feeder"), gap=120)
    same("clips", sorted(clip for rows in batches for clip, _ in rows), range(3 * len(batches)))
    same("queue", output.get_nowait_batch(output.qsize()), batches)


if __name__ == "__main__":
    run(main)
