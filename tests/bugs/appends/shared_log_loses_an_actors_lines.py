# Bug F1505: fixed.
"""Two actors append to one log on their machine's disk, and the machine dies. The earlier lines of the one that had
not made the log were gone. Right: each reads back all of its own."""

from tools.shared_folder import *


@ray.remote
class Simulator:
    def log(self, line):
        with open(f"{OWN}/episodes.log", "a") as file:
            print(line, file=file)

    def lines(self, name):
        return [line for line in Path(OWN, "episodes.log").read_text().split() if line.startswith(name)]


def main():
    doomed = machines()[-1]
    a, b = (on(doomed, Simulator).remote() for _ in "ab")
    for n in range(3):
        get(a.log.remote(f"a{n}")), get(b.log.remote(f"b{n}"))
    kill(doomed)
    answer([a.log.remote("a3"), b.log.remote("b3")])
    return differs(
        answer([a.lines.remote("a"), b.lines.remote("b")]), [[f"{name}{n}" for n in range(4)] for name in "ab"]
    )


run(main)
