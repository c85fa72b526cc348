# Bug G171: fixed.
"""A generator shuffles its items and raises half way, twice. Its retries gave some items twice, and others never."""

import random

from tools.placement import *


@ray.remote(retry_exceptions=True)
def shuffled(folder):
    for place, item in enumerate(random.sample(range(20), 20)):
        if place in (6, 13) and not (marker := Path(folder, f"failed-{place}")).exists():
            marker.touch()
            raise OSError
        yield item


def main():
    ray.init(num_cpus=2)
    return differs(sorted(map(get, shuffled.remote(DIR))), list(range(20)))


run(main)
