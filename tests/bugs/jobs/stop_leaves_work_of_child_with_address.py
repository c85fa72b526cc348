# Bug O1706: fixed.
"""A job starts a program that connects by the cluster's address and submits a task. After `upwell stop` that task
went on for ever. It should end with the job."""

from tools.projects import *

FILES = {
    "main.py": """
        import os, subprocess, sys
        subprocess.run([sys.executable, os.path.join(os.path.dirname(__file__), "train.py"), *sys.argv[1:]])
    """,
    "train.py": """
        import sys, time
        import upwell as ray

        @ray.remote
        def train(path):
            while True:
                time.sleep(0.2)
                with open(path, "a") as file:
                    file.write(".")

        ray.init(sys.argv[1])
        ray.get(train.remote(sys.argv[2]))
    """,
    "steps": "",
}


def main():
    address, folder = up(), project(FILES)
    job = cli("submit", folder / "main.py", "auto" if CONTROL else address, folder / "steps").strip()
    steps = lambda: len((folder / "steps").read_text())
    assert until(steps, 60)
    print(cli("stop", job))
    before = steps()
    time.sleep(3)
    return differs(steps() - before, 0)


run(main)
