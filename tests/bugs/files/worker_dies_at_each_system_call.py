# Bug F2104: fixed.
"""Tasks and actors change files, and each is killed at another system call. Their files stay where they were.
Right: each ends as it would in plain Python."""

from harness import *
from tools.traced_sweep import sweep


def main():
    start()
    for root in (roots := [f"{DIR}/{name}" for name in ("here", "there", "reports")]):
        os.mkdir(root)
    subprocess.run(["mount", "-t", "tmpfs", "there", roots[1]], check=True)
    return sweep("make_and_extend_hdf5 task", roots, "kill")


run(main)
