# Bug C1: fixed.
"""A large deterministic result was made by a package with which every worker begins, as NumPy is. That is upgraded, and
the result's node dies. Reading it again raises NondeterminismError. It should give the value that it gave before."""

from tools.outcomes import *

MODULE = "def table():\n    import numpy\n    return numpy.full(100_000, {})\n"


def main():
    os.environ["PYTHONUSERBASE"] = base = os.path.expanduser("~/user")
    source = Path(base, "lib/python{}.{}/site-packages/features.py".format(*sys.version_info))
    source.parent.mkdir(parents=True)
    source.write_text(MODULE.format(1))
    source.with_name("sitecustomize.py").write_text("import features")
    os.environ["PYTHONPATH"] += os.pathsep + str(source.parent)
    start(3, 2)
    sys.path.insert(0, str(source.parent))
    import features

    home = ray.get_runtime_context().get_node_id()
    for _ in range(100):  # A result that took over 250 ms is copied whatever made it.
        began, ref = time.monotonic(), ray.remote(deterministic=True)(features.table).remote()
        before = int(get(ref).sum())
        if time.monotonic() - began < 0.24:
            break
    else:
        raise TimeoutError("no run was quick")
    print("saved as", ref.hex())
    time.sleep(2)
    source.write_text(MODULE.format(20))
    kill(home)
    time.sleep(3)
    return differs(outcome(lambda: int(ray.get(ref).sum()), 25), before)


run(main)
