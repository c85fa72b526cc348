# Bug O1: fixed.
"""A script writes its results to a file that it never closes, which `python` flushes at exit. Under `upwell submit
--wait` it exits with 0 and the file stays empty. All 100 rows should be there."""

from tools.commands import *


def main():
    up()
    name = script(
        "sweep.py",
        """
        import csv
        import upwell as ray

        @ray.remote
        def square(x):
            return x * x

        table = csv.writer(open("results.csv", "w"))
        for x, y in enumerate(ray.get([square.remote(x) for x in range(100)])):
            table.writerow([x, y])
    """,
    )
    status, _, _ = command("run", "--dir", DIR, name) if CONTROL else command("submit", "--dir", DIR, "--wait", name)
    rows = len(lines("results.csv"))
    time.sleep(3)
    print(f"status {status}; {rows} rows when it ended and {len(lines('results.csv'))} later; expected 0 and 100")
    return (status, rows) != (0, 100)


run(main)
