# Bug K4: fixed.
"""An async actor has `checkpoint="snapshot"`, because a pickle would miss the CSV dialect that it registers. It is
pickled all the same, with no warning, and fails after a recovery. It should still parse."""

import csv

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="snapshot")
class Parser:
    def __init__(self):
        csv.register_dialect("pipes", delimiter="|")

    async def parse(self, line):
        return next(csv.reader([line], "pipes"))

    async def work(self):
        return sum(range(3_000_000))


def main():
    start()
    parser = Parser.remote()
    keep_busy(parser)
    lose("Parser")
    return differs(answer(parser.parse.remote("a|b")), ["a", "b"])


run(main)
