# Bug C10: fixed.
"""Two tasks each return an instance of a local class, whose `columns` have the same names in another order. No
fault. The classes get one ID, so reading the second result changes the first. Each should keep its own order."""

from tools.outcomes import *


def table(names):
    class Table:
        columns = dict.fromkeys(names, float)

        def header(self):
            return list(self.columns)

    return Table()


def main():
    ray.init(num_cpus=2)
    orders = [["x", "y"], ["y", "x"]]
    tables = list(map(table, orders)) if CONTROL else get([ray.remote(table).remote(names) for names in orders])
    return differs([each.header() for each in tables], orders)


run(main)
