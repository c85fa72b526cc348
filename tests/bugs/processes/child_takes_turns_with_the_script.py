# Bug F6: fixed.
"""A task's command counts each time that the script has stored a higher number to their map, and the task dies half
way. Its view never showed those numbers, so it counted some again once it had the file. Right: 40, or the task
raises."""

from harness import *
from tools.large_maps import *
from tools.pauses import *

PROGRAM = """
import numpy, sys, time
grid = numpy.memmap(sys.argv[1], "int64")
grid[1] = 1
for turn in range(1, 41):
    while grid[100] < turn:
        time.sleep(0.005)
    grid[0] += 1
"""


@ray.remote
def count(path):
    subprocess.run([sys.executable, "-c", PROGRAM, path], check=True)


def main():
    start()
    grid = np.memmap(path := folder("map") / "grid", np.int64, "w+", shape=512)
    result = count.remote(path)
    assert until(lambda: grid[1], 60)
    for turn in range(1, 21):
        grid[100] = turn
        assert until(lambda: grid[0] == grid[100], 60)
    strike(grid, lambda _: True)
    grid[100] = 40
    print(said := outcome(result, 120))
    if str(said).startswith("NondeterminismError"):
        return differs("count", int(grid[0]), 20)
    return differs("count", (said, int(grid[0])), (None, 40))


run(main)
