# Bug G9: fixed.
"""A group of 32 unlike bundles would just fill eight idle nodes, four to each, but the search gives up. It should be
placed. The control asks for each four as a group. No fault needed."""

import random

from tools.placement import *


def main():
    start(8, 2)
    draw = random.Random(1).randrange
    triples = [[draw(400, 600) for _ in range(3)] for _ in range(8)]
    fours = [[{"CPU": it / 1000} for it in (*each, 2000 - sum(each))] for each in triples]
    if CONTROL:
        groups = [placement_group(each, strategy="STRICT_PACK") for each in fours]
    else:
        groups = [placement_group([bundle for each in fours for bundle in each], strategy="PACK")]
    return differs(outcome(lambda: all(group.wait(5) for group in groups)), True)


run(main)
