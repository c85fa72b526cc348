# Bug K671: fixed.
"""A task's command has a file mapped for writing, and appends a line to another. The node dies. No snapshot held that
child, so it started again. Right: one line."""

from tools.shared_folder import *

PROGRAM = """
import numpy, sys, time
flags = numpy.memmap(f"{sys.argv[1]}/flags")
with open(f"{sys.argv[1]}/log", "a") as log:
    print("begun", file=log)
flags[0] = 1
while not flags[1]:
    time.sleep(0.05)
"""


@ray.remote
def work(folder):
    subprocess.run([sys.executable, "-c", PROGRAM, folder], check=True)


def main():
    _, doomed, _ = cluster()
    flags = np.memmap(f"{SHARED}/flags", mode="w+", shape=2)
    done = on(doomed, work).remote(SHARED)
    until(lambda: flags[0])
    kill(doomed)
    flags[1] = 1
    get(done, 90)
    return differs(len(Path(SHARED, "log").read_text().split()), 1)


run(main)
