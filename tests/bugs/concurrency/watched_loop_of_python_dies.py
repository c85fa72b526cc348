# Bug L6: fixed.
"""One call of a threaded actor loops in plain Python, and others report how far it has come. It was let run beside
them, so their replays reported other numbers, and the actor was dead for good. It should go on where it was."""

from tools.answers import *


@ray.remote(max_concurrency=2)
class Solver:
    def __init__(self):
        self.done, self.is_stopped = 0, False

    def solve(self):
        while not self.is_stopped:
            self.done += sum(k * k % 7 for k in range(20_000)) > 0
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
    seen = [get(solver.progress.remote()) for _ in range(5)]
    kill(node)
    if not isinstance(last := answer(solver.progress.remote(True), 90), int):
        return differs(last, "a number")
    seen.append(last)
    return differs((seen, get(solving)), (sorted(seen), "stopped"))


run(main)
