# Bug C9: fixed.
"""A script gets an array, forks a child that saves it in the background, and ends. No fault. The node takes the
memory back and reuses it, so the child saves another value's numbers. It should see its own."""

from tools.outcomes import *

SCRIPT = """
    import os, pathlib, sys, time
    import numpy, upwell as ray

    ray.init(address=sys.argv[1])
    folder = pathlib.Path(sys.argv[2])
    batch = ray.get(ray.put(numpy.full(1_000_000, 1)))
    batch = batch.copy() if sys.argv[3] == "True" else batch
    time.sleep(1)
    if sys.argv[4] == "after shutdown":
        ray.shutdown()
    if not os.fork():
        os.closerange(0, 1000)  # As a daemon does.
        while not (folder / "go").exists():
            time.sleep(0.05)
        (folder / "seen").write_text(str(batch.max()))
        os._exit(0)
"""


def seen_in(folder):
    (folder / "go").touch()
    return until(lambda: (folder / "seen").exists() and (folder / "seen").read_text())


def main():
    address = up(1, 2)
    ray.init(address=address)
    folders = {when: Path(tempfile.mkdtemp(dir=DIR)) for when in ("connected", "after shutdown")}
    for when, folder in folders.items():
        assert script(SCRIPT, address, folder, CONTROL, when).returncode == 0
    time.sleep(3)
    later = [ray.put(np.full(1_000_000, 2)) for _ in range(20)]
    ray.wait(later, num_returns=len(later))
    return differs(list(map(seen_in, folders.values())), ["1", "1"])


run(main)
