# Bug F3400: fixed.
"""Native code's last appends are deferred, and the file refuses them, as at a quota. The task returns with no error,
and they are lost. Right: it waits until the file has them."""

import ctypes
import resource

from harness import *
from tools.pauses import *

LIMIT_BYTES = 1 << 30


@ray.remote
def append(path):
    library, descriptor = ctypes.CDLL(None), os.open(path, os.O_WRONLY | os.O_APPEND)
    CONTROL or resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT_BYTES, resource.RLIM_INFINITY))
    return sum(library.write(descriptor, b"line\n", 5) for _ in range(10))


def main():
    start(1)
    with open(path := folder("logs") / "log", "wb") as log:
        log.truncate(size_bytes := LIMIT_BYTES - 9 * 5)
    if not ray.wait([written := append.remote(path)], timeout=8)[0]:
        for process in psutil.Process(*sys.modules["harness"]._pids.values()).children(recursive=True):
            process.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    return differs("bytes", (get(written), path.stat().st_size - size_bytes), (50, 50))


run(main)
