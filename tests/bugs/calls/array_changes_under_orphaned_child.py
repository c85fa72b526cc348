# Bug C9: open.
"""A script gets an array, forks a child that saves it in the background, and ends. No fault. The node takes the
memory back and reuses it, so the child saves another value's numbers. It should see its own."""

from _tools import *

SCRIPT = """
    import os, pathlib, sys, time
    import numpy, upwell as ray

    ray.init(address=sys.argv[1])
    folder = pathlib.Path(sys.argv[2])
    batch = ray.get(ray.put(numpy.full(1_000_000, 1)))
    batch = batch.copy() if sys.argv[3] == "True" else batch
    time.sleep(1)
    if not os.fork():
        os.close(1), os.close(2)
        while not (folder / "go").exists():
            time.sleep(0.05)
        (folder / "seen").write_text(str(batch.max()))
        os._exit(0)
"""


def main():
    address = up(1, 2)
    ray.init(address=address)
    folder = Path(tempfile.mkdtemp(dir=DIR))
    assert script(SCRIPT, address, folder, CONTROL).returncode == 0
    time.sleep(3)
    later = [ray.put(np.full(1_000_000, 2)) for _ in range(20)]
    ray.wait(later, num_returns=len(later))
    (folder / "go").touch()
    return differs(until(lambda: (folder / "seen").exists() and (folder / "seen").read_text()), "1")


run(main)
