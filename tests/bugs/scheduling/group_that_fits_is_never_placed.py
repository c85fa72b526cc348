# Bug G9: fixed.
"""A PACK group of bundles with 3, 3, 2, 2, 2 and 2 CPUs is asked of two idle nodes with 7 each. It waits for ever.
It should be placed, with 3 + 2 + 2 on each. No fault needed."""

from tools.placement import *


def main():
    start(2, 7)
    group = placement_group([{"CPU": cpus} for cpus in (3, 3, 2, 2, 2, 2)], strategy="SPREAD" if CONTROL else "PACK")
    return differs(outcome(lambda: group.wait(10)), True)


run(main)
