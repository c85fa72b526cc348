# Bug M1116: fixed.
# It takes a minute or so.
"""A script's tasks each cache 200 MB in a module, and the script ends. Its workers can serve no other program, but they
stayed for good, with their memory. They should end."""

from tools.resource_limits import *

SCRIPT = """
    import sys
    import numpy as np
    import upwell as ray

    @ray.remote
    def evaluate(megabytes):
        np.__dict__.setdefault("cached_scenes", np.ones(megabytes << 20, np.uint8))

    ray.init(address=sys.argv[1])
    ray.get([evaluate.remote(int(sys.argv[2])) for _ in range(2)])
"""


def large_workers():
    sizes = [it.info["memory_info"] for it in psutil.process_iter(["memory_info"])]
    return sum(size.rss - size.shared > 190 << 20 for size in sizes if size)


def main():
    subprocess.run(program(SCRIPT, up(1, 2), 1 if CONTROL else 200), check=True, timeout=90)
    assert CONTROL or large_workers()
    deadline = time.monotonic() + 60
    while large_workers() and time.monotonic() < deadline:
        time.sleep(1)
    return differs(f"{large_workers()} large workers", "0 large workers")


run(main)
