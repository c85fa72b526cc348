# Bug O14: fixed.
"""A submitted script starts `python trial.py`, which cannot import `ray`, and whose `init()` starts a private node
without a word. As under `upwell run`, it should use the cluster."""

from tools.commands import *

SWEEP = """
    import subprocess, sys
    import ray

    def trial(module):
        subprocess.run([sys.executable, "-c", f"import {module} as ray; ray.init(); print(len(ray.nodes()))"])

    trial("upwell")
    trial("ray")
    print(ray.get(ray.remote(lambda: subprocess.call([sys.executable, "-c", "import ray"])).remote()))
"""


def main():
    up(2, 1)
    _, out, _ = command(*(["run"] if CONTROL else ["submit", "--wait"]), "--dir", DIR, script("sweep.py", SWEEP))
    return differs(out.split(), ["2", "2", "0"])


run(main)
