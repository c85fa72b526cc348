# Bug R96: fixed.
"""An actor parses XML, or replies with a log's record or its own `repr`, or writes a new file as HDF5 does. Each call
waits for an image, though a replay would repeat it. One image should do for them all, and see it through a death."""

import ctypes
import logging
from xml.etree import ElementTree

from tools.tallies import *


@ray.remote
class Reporter:
    images = 0

    def __init__(self):
        from upwell._core.process import process

        process.snapshot_hooks.append(self)
        self.said = []

    def before_snapshot(self):
        self.images += 1
        return []

    def after_snapshot(self, is_restored):
        pass

    def report(self, path):
        library = ctypes.CDLL(None)
        library.close(library.open(path, os.O_RDWR))
        library.close(library.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644))
        self.said.append((ElementTree.fromstring("<a>b</a>").text, logging.makeLogRecord({}).thread, repr(self)))
        return self.said[-1]

    def read(self, name):
        return getattr(self, name)


def main():
    ray.init(num_cpus=2)
    reporter = Reporter.remote()
    said = [get(reporter.report.remote(f"{DIR}/report".encode())) for _ in range(20)]
    images = get(reporter.read.remote("images"))
    if not CONTROL:
        ray.kill(reporter, no_restart=False)
    return differs((images < 10, answer(reporter.read.remote("said")) == said), (True, True))


run(main)
