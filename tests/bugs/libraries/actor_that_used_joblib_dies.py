# Bug G155: fixed.
"""An actor has used joblib with Upwell's backend, and its node dies. Its replay made other batches, so it died too."""

from tools.placement import *


def inverse(number):
    return 60 // number


@ray.remote(num_cpus=0)
class Searcher:
    def __init__(self):
        self.found = []

    def search(self, numbers, **options):
        import joblib

        from upwell.util.joblib import register_ray

        register_ray()
        with joblib.parallel_config("ray"):
            try:
                found = list(joblib.Parallel(2, **options)(map(joblib.delayed(inverse), numbers)))
            except ZeroDivisionError:
                found = None
        self.found.append(found)
        return found

    def read(self):
        return self.found


def main():
    start(3, 2)
    node, numbers = another_node(), range(1, 60)
    searcher = Searcher.options(scheduling_strategy=on(node)).remote()
    refs = [searcher.search.remote(numbers, **it) for it in ({}, {"return_as": "generator_unordered", "timeout": 60})]
    found = get([*refs, searcher.search.remote(range(-30, 30))])
    right = list(map(inverse, numbers))
    assert [found[0], sorted(found[1], reverse=True), found[2]] == [right, right, None]
    kill(node)
    return differs(answer(searcher.read.remote(), 40), found)


run(main)
