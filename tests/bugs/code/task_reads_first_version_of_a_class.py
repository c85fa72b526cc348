# Bug C1611: fixed.
"""A driver puts a `Config()` under each of three values of `Config.rate`. A task that reads each sees 1, 1, 1. It
should see 1, 2, 3."""

from tools.projects import *
import upwell


class Config:
    rate = 0


@upwell.remote
def rates(refs):
    return [upwell.get(ref).rate for ref in refs]


def main():
    upwell.init(num_cpus=1)
    refs = []
    for Config.rate in 1, 2, 3:
        refs.append(upwell.put(Config()))
    parts = [[ref] for ref in refs] if CONTROL else [refs]
    return differs([rate for part in parts for rate in upwell.get(rates.remote(part))], [1, 2, 3])


run(main)
