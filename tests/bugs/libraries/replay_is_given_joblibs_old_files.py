# Bug R259: fixed.
"""joblib's processes make temporary files and return their names. The task has C look for each, and removes it. Its
replay made new files and was given the old names. Right: it finds them all, and none is left."""

import ctypes

from tools.placement import *
from tools.stalling import await_kill, kill_stalled


@ray.remote
def merge(folder):
    import joblib

    library, found = ctypes.CDLL(None), 0
    for _, path in joblib.Parallel(2)(joblib.delayed(tempfile.mkstemp)(dir=folder) for _ in range(4)):
        found += library.access(path.encode(), os.R_OK) == 0
        os.remove(path)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), f"{folder}.stalled".encode()) == 0:
        await_kill(library, f"{folder}.stalled".encode())
    return found


def main():
    start()
    os.mkdir(folder := f"{DIR}/parts")
    merged = merge.remote(folder)
    if not CONTROL and until(lambda: os.path.lexists(f"{folder}.stalled")):
        kill_stalled(f"{folder}.stalled")
    return differs([get(merged), os.listdir(folder)], [4, []])


run(main)
