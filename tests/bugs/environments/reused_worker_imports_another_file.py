# Bug G1105: fixed.
"""docs/your-code.md: a program has the same source of its own modules on every machine. No fault.

After its first task, a script puts an experiment's folder at the front of `sys.path`, and imports `config` for the
first time. The script's own folder has a `config.py` too, with the defaults. The driver and new workers get the
experiment's. A worker that ran the first task silently gets the defaults, so equal tasks give different answers.
The control changes `sys.path` before the first task."""

from tools.projects import *

MAIN = """
    import sys, time
    import upwell

    if sys.argv[2] == "True":
        sys.path.insert(0, "moon")
    upwell.init(sys.argv[1])

    @upwell.remote
    def prepare():
        pass

    upwell.get(prepare.remote())
    sys.path.insert(0, "moon")
    import config

    @upwell.remote
    def rollout():
        time.sleep(0.2)
        return config.GRAVITY

    print(f"driver {config.GRAVITY}, tasks {sorted(set(upwell.get([rollout.remote() for _ in range(12)])))}")
"""


def main():
    address = up(3, 2)
    folder = project({"main.py": MAIN, "config.py": "GRAVITY = 9.81", "moon/config.py": "GRAVITY = 1.62"})
    return differs(last_line(folder, address, CONTROL), "driver 1.62, tasks [1.62]")


run(main)
