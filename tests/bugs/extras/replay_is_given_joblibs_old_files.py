# Bug R259: fixed.
"""joblib's processes make temporary files and return their names. The task has C look for each, and removes it. Its
replay made new files and was given the old names. Right: it finds them all, and none is left."""

import ctypes

from _tools import *


@ray.remote
def merge(folder):
    import joblib

    library, found = ctypes.CDLL(None), 0
    for _, path in joblib.Parallel(2)(joblib.delayed(tempfile.mkstemp)(dir=folder) for _ in range(4)):
        found += library.access(path.encode(), os.R_OK) == 0
        os.remove(path)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), f"{folder}.stalled".encode()) == 0:
        library.sleep(60)
    return found


def main():
    start()
    os.mkdir(folder := f"{DIR}/parts")
    merged = merge.remote(folder)
    if not CONTROL and until(lambda: os.path.lexists(f"{folder}.stalled")):
        os.kill(int(os.readlink(f"{folder}.stalled")), signal.SIGKILL)
    return differs([get(merged), os.listdir(folder)], [4, []])


run(main)
