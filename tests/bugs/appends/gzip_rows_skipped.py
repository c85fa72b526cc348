# Bug K7: fixed.
"""An actor reads batches from a gzipped CSV file. Each attempt at a checkpoint moves the live reader, so rows are
skipped. No fault is needed. It should see every row. The control reads the same file in plain Python."""

import csv
import gzip
import itertools

from harness import *
from tools.checkpoints import *


class Reader:
    def __init__(self, path):
        self.rows = csv.reader(gzip.open(path, "rt"))

    def batch(self):
        time.sleep(0.05)
        return list(itertools.islice(self.rows, 100))


def main():
    start()
    path, rows = f"{DIR}/rows.csv.gz", [[str(number), "ok"] for number in range(12_000)]
    with gzip.open(path, "wt", newline="") as file:
        csv.writer(file).writerows(rows)
    if CONTROL:
        batch = Reader(path).batch
    else:
        reader = ray.remote(Reader).remote(path)
        batch = lambda: get(reader.batch.remote())
    seen = [row for _ in range(120) for row in batch()]
    return differs(f"{len(seen)} rows, intact: {seen == rows}", f"{len(rows)} rows, intact: True")


run(main)
