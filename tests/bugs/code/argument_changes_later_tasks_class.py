# Bug C1611: fixed.
"""An old `Config()` is passed to one task, and the next task on that worker sees the old `Config.rate`. It should see
the driver's."""

from tools.projects import *
import upwell


class Config:
    rate = 1


@upwell.remote
def rate(unused=None):
    return Config.rate


def main():
    upwell.init(num_cpus=1)
    old = upwell.put(None if CONTROL else Config())
    Config.rate = 2
    before = upwell.get(rate.remote())
    upwell.get(rate.remote(old))
    return differs([before, upwell.get(rate.remote())], [2, 2])


run(main)
