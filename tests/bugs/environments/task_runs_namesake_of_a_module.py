# Bug G1105: fixed.
"""docs/your-code.md: tasks run the program's own modules as the driver has them. No fault.

A script compares two experiments, each a folder with its own `policy.py`. For each in turn it puts the folder on
`sys.path`, imports `policy` afresh, and defines and submits a task. The driver has the second module, but the
second experiment's tasks silently run the first one's code wherever a worker is reused. The control gives the two
modules different names."""

from tools.projects import *

MAIN = """
    import importlib, sys
    import upwell

    upwell.init(sys.argv[1])

    def evaluate(folder, name):
        sys.path.insert(0, folder)
        sys.modules.pop(name, None)
        policy = importlib.import_module(name)
        assert policy.act() == folder

        @upwell.remote
        def rollout():
            return policy.act()

        seen = set(upwell.get([rollout.remote() for _ in range(8)]))
        sys.path.remove(folder)
        return sorted(seen)

    print(evaluate("first", "policy"), evaluate("second", sys.argv[2]))
"""


def main():
    address = up(3, 1)
    name = "other" if CONTROL else "policy"
    folder = project(
        {
            "main.py": MAIN,
            "first/policy.py": "def act(): return 'first'",
            f"second/{name}.py": "def act(): return 'second'",
        }
    )
    return differs(last_line(folder, address, name), "['first'] ['second']")


run(main)
