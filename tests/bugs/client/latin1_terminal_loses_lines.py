# Bug O1111: fixed.
"""A script's standard output is Latin-1, as under an old locale, and a task prints a table with one arrow in it. No
fault. That row and the one before it are dropped, and nothing is said. All three should be shown, with an escape or
a question mark for the arrow."""

from tools.resource_limits import *

SCRIPT = r"""
    import time
    import upwell as ray

    @ray.remote
    def report():
        print("row: loss 0.25\nrow: reward \u2191 31\nrow: steps 900")

    ray.init(num_cpus=1)
    ray.get(report.remote())
    time.sleep(3)
"""


def main():
    variables = dict(os.environ, PYTHONIOENCODING="utf-8" if CONTROL else "latin-1")
    script = subprocess.run(program(SCRIPT), env=variables, capture_output=True, check=True, timeout=60)
    return differs(f"{script.stdout.count(b'row: ')} rows", "3 rows")


run(main)
