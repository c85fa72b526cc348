# Bug K23: fixed.
"""An actor logs through `logging.handlers.QueueListener`, whose thread appends to a file. A replay appended every line
again. Each should be there once."""

import logging.handlers
import queue

from harness import *
from tools.checkpoints import *


@ray.remote
class Logger:
    def __init__(self, path):
        self.records = queue.Queue()
        logging.getLogger("own").addHandler(logging.handlers.QueueHandler(self.records))
        logging.handlers.QueueListener(self.records, logging.FileHandler(path)).start()

    def log(self, line):
        logging.getLogger("own").warning(line)
        self.records.join()


def main():
    start()
    logger = Logger.remote(path := Path(DIR, "log"))
    get([logger.log.remote(line) for line in "abc"])
    lose("Logger")
    answer(logger.log.remote("d"))
    return differs(path.read_text().split(), list("abcd"))


run(main)
