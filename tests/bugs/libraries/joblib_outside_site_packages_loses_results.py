# Bug R260: fixed.
# It needs spare cores.
"""joblib lies in a folder of another name, as after `pip install --target`. Its locks were taken for the user's, so a
replay hung or had too few results. Right: each task has all."""

import ctypes
import importlib.util

from tools.placement import *


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off"}})  # So that it is replayed.
def count(target, stalled):
    sys.path.insert(0, target)
    import joblib

    assert "site-packages" not in joblib.__file__
    library, results = ctypes.CDLL(None), joblib.Parallel(2)(joblib.delayed(time.sleep)(0.01) for _ in range(40))
    if not CONTROL and library.symlink(b"%d" % library.getpid(), stalled.encode()) == 0:
        library.sleep(60)
    return len(results)


def main():
    start(3, 2)
    os.mkdir(target := f"{DIR}/target")
    os.symlink(Path(importlib.util.find_spec("joblib").origin).parent, f"{target}/joblib")
    stalls = [f"{DIR}/stalled-{number}" for number in range(6)]
    counts = [count.remote(target, it) for it in stalls]
    for stalled in [] if CONTROL else stalls:
        assert until(lambda stalled=stalled: os.path.lexists(stalled), 15), get(counts, 1)
        os.kill(int(os.readlink(stalled)), signal.SIGKILL)
    return differs(get(counts), [40] * 6)


run(main)
