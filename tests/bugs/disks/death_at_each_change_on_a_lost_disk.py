# Bug F1500: fixed.
"""Tasks move, copy, rotate and commit on their machine's own disk, and that machine dies while each is at another
system call. Right: each ends as it would in plain Python."""

from tools.own_disks import *
from tools.sweeping import sweep


def main():
    start_machines()
    for name in "there", "stops":
        (WORK / name).mkdir()
    near = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(f"{4:08}", soft=True)
    return sweep([OWN, WORK / "there", WORK / "stops"], lambda: kill_machine(4), scheduling_strategy=near)


run(main)
