# Bug G173: fixed.
"""A pool is given an `imap` that nobody reads, and is closed and joined. Python's own makes every call."""

from tools.placement import *

from upwell.util.multiprocessing import Pool


def main():
    ray.init(num_cpus=2)
    folder, pool = tempfile.mkdtemp(dir=DIR), Pool(1)
    (pool.map_async if CONTROL else pool.imap_unordered)(lambda index: Path(folder, str(index)).touch(), range(10))
    pool.close()
    pool.join()
    return differs(len(os.listdir(folder)), 10)


run(main)
