# Bug G173: fixed.
"""A task leaves one `imap` early as its pool ends, joins another that nobody reads, and loses its node. Its replay
should make no call twice, and leave none out."""

import itertools

from tools.placement import *

from upwell.util.multiprocessing import Pool


@ray.remote(num_cpus=0)
class Tally:
    def __init__(self):
        self.seen = []

    def add(self, number):
        self.seen.append(number)
        return sorted(self.seen)


@ray.remote(num_cpus=0, on_divergence="fail")
def search(tally):
    with Pool(2) as pool:
        for found in pool.imap(abs, itertools.count()):
            if found == 5:
                break
    pool = Pool(2)
    pool.imap_unordered(lambda number: ray.get(tally.add.remote(number)), range(10))
    pool.close()
    pool.join()
    ray.get(tally.add.remote(10))
    with ray.unrecorded():
        Path(DIR, "there").touch()
        until(Path(DIR, "go").exists)
    return ray.get(tally.add.remote(11))


def main():
    start(3, 2)
    task = search.options(scheduling_strategy=on(node := another_node())).remote(Tally.remote())
    assert until(Path(DIR, "there").exists)
    kill(node)
    Path(DIR, "go").touch()
    return differs(answer(task), list(range(12)))


run(main)
