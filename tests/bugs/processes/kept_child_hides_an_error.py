# Bug L4: fixed.
"""A deterministic task gets a list of children that are usually brief. One has failed, and another waits for ever for
it. No fault. The `get` hangs, since the waiting child runs on its parent's thread. It should raise the error, as in the
control, where nothing is declared."""

from tools.answers import *


@ray.remote(deterministic=not CONTROL)
def solve(case):
    if case == "bad":
        raise ValueError("a bad case")
    while case == "needs the bad one":
        time.sleep(0.1)
    return case


@ray.remote(deterministic=not CONTROL)
def sweep():
    for _ in range(200):
        ray.get([solve.remote(number) for number in range(10)])
    try:
        ray.get([solve.remote("needs the bad one"), solve.remote("bad")])
    except ValueError:
        return "the error"


def main():
    start()
    return differs(answer(sweep.remote(), 25), "the error")


run(main)
