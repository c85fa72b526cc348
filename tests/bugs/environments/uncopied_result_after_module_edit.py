# Bug C1: fixed.
"""A driver reads a large deterministic result and writes down its ID. The user edits the module that made it, for the
next run. Then its node dies, and reading it again raises NondeterminismError. It should give the value that it gave
before."""

from tools.outcomes import *

from pathlib import Path

MODULE = "import numpy\ndef table():\n    return numpy.full(100_000, {})\n"


def main():
    start(3, 2)
    source = Path(tempfile.mkdtemp(dir=DIR), "features.py")
    source.write_text(MODULE.format(1))
    sys.path.insert(0, str(source.parent))
    import features

    home = ray.get_runtime_context().get_node_id()
    ref = ray.remote(deterministic=True)(features.table).remote()
    before = int(get(ref).sum())
    print("saved as", ref.hex())
    time.sleep(2)
    source.write_text(MODULE.format(20))
    kill(home)
    time.sleep(3)
    return differs(outcome(lambda: int(ray.get(ref).sum()), 25), before)


run(main)
