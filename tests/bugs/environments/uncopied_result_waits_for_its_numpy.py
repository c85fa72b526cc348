# Bug C1: fixed.
"""NumPy is upgraded on every machine, and the only one that has some large deterministic results dies. Reading them
raised NondeterminismError for good. Right: the read waits, says for what, and has the old values once a node has
that."""

import contextlib
import io

from tools import own_disks
from tools.own_disks import *

UPGRADE = """
    import numpy
    numpy.__version__, numpy.ones = "99.0", numpy.zeros
"""


@ray.remote(deterministic=True)
def table(number):
    return np.ones(100_000) * number


def main():
    (site := WORK / "site").mkdir()
    script(site / "sitecustomize.py", "")
    os.environ["PYTHONPATH"] += os.pathsep + str(site)
    start_machines()
    get([on(number, table).remote(0) for number in NUMBERS])  # No template is upgraded as it starts.
    tables = [on(2, table).remote(number) for number in range(40)]  # One that takes over 250 ms is copied anyway.
    ray.wait(tables, num_returns=len(tables), fetch_local=False)
    script(site / "sitecustomize.py", UPGRADE)
    for node in own_disks._nodes.values():  # Their workers have the old NumPy.
        templates = psutil.Process(node.pid).children()
        harness._kill_all([worker for template in templates for worker in template.children()])
    kill_machine(2)
    with contextlib.redirect_stderr(io.StringIO()) as said:
        is_told = until(lambda: outcome(tables, 1) and (CONTROL or f"numpy {np.__version__}" in said.getvalue()), 60)
    script(site / "sitecustomize.py", "")
    own_disks._start_machine(5, False)
    sums = [int(it.sum()) for it in get(tables, 90)]
    return differs((is_told, sum(sums)), (True, 100_000 * sum(range(40))))


run(main)
