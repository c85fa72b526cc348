# Bug F7019: fixed.
"""LOST data, in silence. One ordinary fault: a killed worker. An actor writes a table with `np.savetxt`, and then
appends rows to it. Its worker is killed. The file then has only the first row. Right: all four. A task and a script
fail alike, on any disk. So does a file that was later rewritten (it has the old table again) or renamed (the old
name is back). If its folder has moved, the actor dies. `np.loadtxt` has the same hole: a task's replay read what the
task itself had written later. The control kills nothing.
"""

from harness import *

PATH = f"{DIR}/returns.txt"


@ray.remote
class Evaluator:
    def __init__(self):
        np.savetxt(PATH, [0], fmt="%d")

    def add(self, value):
        with open(PATH, "a") as file:
            print(value, file=file)
        return os.getpid()


def main():
    start()
    evaluator = Evaluator.remote()
    pid = get([evaluator.add.remote(value) for value in (1, 2)])[0]
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    get(evaluator.add.remote(3))
    rows = np.loadtxt(PATH, int).tolist()
    print(f"the file has {rows}, right is [0, 1, 2, 3]")
    return rows != [0, 1, 2, 3]


run(main)
