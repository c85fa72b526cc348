# Bug F2105: fixed.
"""Tasks and actors change files, and another sync of each fails. Right: it raises, unless the same file is synced
later and all ends as it would in plain Python."""

from harness import *
from tools.traced_sweep import sweep


def main():
    start()
    for root in (roots := [f"{DIR}/{name}" for name in ("here", "there", "reports")]):
        os.mkdir(root)
    return sweep("commit_a_transaction make_and_extend_hdf5 task", roots, "fail")


run(main)
