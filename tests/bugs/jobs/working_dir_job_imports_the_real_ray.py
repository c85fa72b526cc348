# Bug O7091: fixed.
"""Broken A broken promise, with no fault. The lab's Ray is in a folder on `PYTHONPATH`, as with Lmod, Spack, Nix or
`pip install --target`. A job is submitted with `--working-dir`. Seen: the script imports the installed Ray, with no
warning. With Ray 2.61, a Tune script went on to start Ray's own node on that one machine (seen once), so nothing of
it would be recovered. `upwell run`, and `submit` without that flag, are right. Here a stub stands for Ray. Right:
`import ray` finds Upwell. The control submits without `--working-dir`.
"""

from tools.job_projects import *


def main():
    os.environ["PYTHONPATH"] = f"{DIR}/packages"
    begin(train="import ray\nprint('init is of', ray.init.__module__)\n")
    os.makedirs(f"{DIR}/packages/ray")
    with open(f"{DIR}/packages/ray/__init__.py", "w") as file:
        file.write("__version__ = '2.61.0'\ndef init(): pass\n")
    _, text = command("submit", "--wait", *[] if CONTROL else ["--working-dir", "."], "train.py")
    return "init is of upwell" not in text


run(main)
