# Bug C6: fixed.
"""One program's tasks lower the decimal precision and set a variable, and it ends. No fault. A second program's
tasks run in the same processes, compute 0.333 for 1/3 and see that variable. Each program should get processes that
no other has used."""

from tools.outcomes import *

import decimal

EARLIER = """
    import decimal, os, sys
    import upwell as ray

    @ray.remote(scheduling_strategy="SPREAD")
    def report():
        decimal.getcontext().prec = 3
        os.environ["DATABASE"] = "staging"

    ray.init(address=sys.argv[1])
    ray.get([report.remote() for _ in range(int(sys.argv[2]))])
"""


@ray.remote(scheduling_strategy="SPREAD")
def third():
    return float(decimal.Decimal(1) / 3), os.environ.get("DATABASE")


def main():
    address = up(3, 1)
    assert script(EARLIER, address, 0 if CONTROL else 12).returncode == 0
    ray.init(address=address)
    return differs(set(get([third.remote() for _ in range(6)])), {(1 / 3, None)})


run(main)
