# Bug R154: fixed.
"""SQLAlchemy gives an argument to a column's default if that has a `__func__` which needs one. `datetime.now` had."""

import datetime

from tools.placement import *


def look():
    return [hasattr(clock, "__func__") for clock in (datetime.datetime.now, datetime.datetime.utcnow)]


def main():
    ray.init(num_cpus=1)
    return differs(get(ray.remote(look).remote()), look())


run(main)
