# Bug C1: fixed.
"""A driver reads a large deterministic result and writes down its ID. The user upgrades the package that made it. Then
its node dies, and reading it again raises NondeterminismError. It should give the value that it gave before."""

from tools.outcomes import *

MODULE = "import numpy\ndef table():\n    return numpy.full(100_000, {})\n"


def main():
    os.environ["PYTHONUSERBASE"] = base = os.path.join(DIR, "user")
    start(3, 2)
    source = Path(base, "lib/python{}.{}/site-packages/features.py".format(*sys.version_info))
    source.parent.mkdir(parents=True)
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
