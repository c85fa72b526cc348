# Bug R6: fixed.
"""A task has a logger in a set, and then gives it a class of its own. With no fault, the set no longer has the logger,
since the standard library's classes are hashed by address and the program's by a number."""

import logging

from tools.tallies import *


@ray.remote
def is_still_there():
    class Coloured(logging.Logger):
        pass

    loggers = {logger := logging.getLogger("app")}
    logger.__class__ = Coloured
    loggers.add(own := Coloured("own"))
    own.__class__ = logging.Logger
    return logger in loggers and own in loggers


def main():
    start(1)
    return differs(get(is_still_there.remote()), True)


run(main)
