# Bug G1105: fixed.
"""docs/your-code.md: the modules "that the driver imports" are stored on the cluster, for every machine. No fault.

A script uses a task, then adds a folder to `sys.path`, imports a module from it, and gives one of its objects to
the same task. That raises `ModuleNotFoundError`, though the file is on the worker's own disk. In the control the
task has not been used before."""

from tools.projects import *

MAIN = """
    import sys
    import upwell

    upwell.init(sys.argv[1])

    @upwell.remote
    def evaluate(policy):
        return policy(-1)

    if sys.argv[2] == "False":
        upwell.get(evaluate.remote(abs))
    sys.path.append("plugins")
    import greedy
    print(upwell.get(evaluate.remote(greedy.act)))
"""


def main():
    address = up(3, 1)
    return differs(
        last_line(project({"main.py": MAIN, "plugins/greedy.py": "def act(_): return 7"}), address, CONTROL), "7"
    )


run(main)
