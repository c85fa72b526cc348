# Bug G2458: fixed.
"""A submitted script keeps the iterator of a `Pool.imap` in a global, and leaves its loop at the first hit. The script
reaches its end, but the job never does, and `upwell wait` hangs. Under plain `python` it exits."""

from tools.operating import *

SCRIPT = f"""
from upwell.util.multiprocessing import Pool

pool = Pool(2)
scores = pool.imap(abs, range(30))
for score in scores:
    if score == 3 and {not CONTROL}:
        break
print("found")
"""


def main():
    cluster = Cluster().up()
    Path("search.py").write_text(SCRIPT)
    job = cluster.must("submit", "search.py").split()[0]
    return differs(cluster.upwell("wait", job, seconds=90), (0, "found"))


run(main)
