# Bug C1100: fixed.
"""`init(runtime_env=)` gives `env_vars` to the program's workers (docs/environments.md), and a `multiprocessing` child
of a driver joins its parent's cluster by itself. No fault.

Tasks that a forked child submits have the variables. Those of a child made by "spawn" or "forkserver" (the default
from Python 3.14) silently lack them, and so compute with other settings. The control forks."""

from tools.projects import *

MAIN = """
    import multiprocessing, os, sys
    import upwell

    @upwell.remote
    def gravity():
        return os.environ.get("GRAVITY", "9.81")

    def evaluate():
        return upwell.get(gravity.remote())

    if __name__ == "__main__":
        upwell.init(sys.argv[1], runtime_env={"env_vars": {"GRAVITY": "1.62"}})
        answers = [evaluate()]
        for method in sys.argv[2:]:
            with multiprocessing.get_context(method).Pool(1) as pool:
                answers.append(pool.apply(evaluate))
        print(*answers)
"""


def main():
    address = up(3, 1)
    methods = ["fork", "fork"] if CONTROL else ["spawn", "forkserver"]
    return differs(last_line(project({"main.py": MAIN}), address, *methods), "1.62 1.62 1.62")


run(main)
