# Bug F2106: fixed.
"""Tasks and actors change files on their machine's own disk, and that machine dies while each is at another system
call. Right: each ends as it would in plain Python."""

from tools.moves import *
from tools.traced_sweep import sweep


def restart_machine():
    kill_machine(2, always=True)
    boot(2)
    until(lambda: get(ray.remote(lambda: os.stat(OWN)).options(**on(2)).remote())[1] == os.stat(f"{DIR}/disk2")[1])


def main():
    machines()
    os.mkdir(reports := f"{DIR}/reports")
    return sweep("replace_a_checkpoint snapshots", [OWN, SHARED, reports], "hold", restart_machine, **on(2))


run(main)
