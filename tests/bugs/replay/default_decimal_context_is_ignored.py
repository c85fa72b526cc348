# Bug R1403: fixed.
"""No failure. A task sets `decimal.DefaultContext`, as Python's manual advises for a whole process, before it has used
any Decimal. Right: its sums follow that, as in plain Python."""

from tools.shared_folder import *


@ray.remote
def price():
    import decimal

    (decimal.getcontext() if CONTROL else decimal.DefaultContext).rounding = decimal.ROUND_HALF_UP
    return str(decimal.Decimal("2.665").quantize(decimal.Decimal("0.01")))


def main():
    cluster(1)
    return differs(get(price.remote()), "2.67")


run(main)
