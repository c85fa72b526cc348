# Bug K1713: fixed.
"""An actor that is saved by pickles holds a logger which `getLogger` did not make. After a recovery it silently logged
nothing. Both lines should be in its file."""

import logging

from tools.projects import *


@ray.remote(checkpoint="pickle_every_call")
class Reporter:
    def __init__(self, path):
        self.logger = logging.Logger("own")
        self.logger.addHandler(logging.FileHandler(path))

    def say(self, text):
        self.logger.info(text)


def main():
    start()
    reporter = Reporter.remote(Path(DIR, "log"))
    get(reporter.say.remote("before"))
    kill(node_of("actors", "Reporter"))
    get(reporter.say.remote("after"), 90)
    return differs(Path(DIR, "log").read_text().split(), ["before", "after"])


run(main)
