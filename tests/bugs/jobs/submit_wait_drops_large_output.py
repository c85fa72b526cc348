# Bug O6: fixed.
"""`upwell submit --wait export.py > rows.csv`, of a script that prints 25 MB. It exits with 0, and a third of the
rows are missing. All should be there, as under `upwell run`."""

from tools.commands import *


def main():
    up()
    name = script(
        "export.py",
        """
        for row in range(25_000):
            print(row, "x" * 1000, sep=",")
    """,
    )
    status, out, _ = command("run", "--dir", DIR, name) if CONTROL else command("submit", "--dir", DIR, "--wait", name)
    print(f"status {status}, {len(out.splitlines())} rows; expected 0 and 25000")
    return status != 0 or out != "".join(f"{row},{'x' * 1000}\n" for row in range(25_000))


run(main)
