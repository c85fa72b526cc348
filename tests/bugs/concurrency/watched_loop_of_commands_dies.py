# Bug L6: fixed.
"""As `watched_loop_of_python_dies.py`, but each round runs a command, and waits in C. The call was set free once it
had waited twice at one place, and the actor died in its replay. It should go on where it was."""

from tools.answers import *

import ctypes


@ray.remote(max_concurrency=2)
class Solver:
    def __init__(self):
        self.done, self.is_stopped = 0, False

    def solve(self):
        while not self.is_stopped:
            subprocess.run("true")
            ctypes.CDLL(None).usleep(3000)
            self.done += 1
        return "stopped"

    def progress(self, is_stopped=False):
        self.is_stopped = is_stopped
        return self.done


def main():
    start()
    solver = Solver.remote()
    node = node_of("actors", "Solver")
    solving = solver.solve.remote()
    until(lambda: get(solver.progress.remote()))
    seen = [get(solver.progress.remote()) for _ in range(40)]
    kill(node)
    if not isinstance(last := answer(solver.progress.remote(True), 90), int):
        return differs(last, "a number")
    seen.append(last)
    return differs((seen, get(solving)), (sorted(seen), "stopped"))


run(main)
