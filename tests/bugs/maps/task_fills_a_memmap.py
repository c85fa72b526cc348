# Bug F2: fixed.
"""A task stores its children's results in a memory-mapped array. The replay is given a map of a private copy of the
file, so nothing that it stores from then on reaches the disk. No warning. Right: all 20 rows are in the file."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def embed(i):
    return i + 1


@ray.remote
def embed_all(path):
    rows = np.memmap(path, "i8", "r+")
    for i in range(20):
        rows[i] = ray.get(embed.remote(i))
        if i == 4:
            pause()
    rows.flush()
    return "done"


def main():
    start()
    path = folder("data") / "rows.bin"
    np.zeros(20, "i8").tofile(path)
    job = embed_all.remote(path)
    pause.kill_node()
    return differs("result and rows", (outcome(job), int(np.count_nonzero(np.fromfile(path, "i8")))), ("done", 20))


run(main)
