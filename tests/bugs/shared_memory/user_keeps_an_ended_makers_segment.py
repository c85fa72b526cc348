# Bug K140: fixed.
"""An actor goes on counting in a segment whose maker has been killed. Its machine dies, and it found no maker to be
recovered beside. Right: it has its own copy."""

from tools.own_disks import *
from tools.segment_users import Board


def main():
    start_machines()
    found = [get((maker := on(4, Board).remote(8)).add.remote(1))]
    found.append(get((user := on(4, Board).remote()).add.remote(1)))
    ray.kill(maker)
    assert until(lambda: any(seen_by(4, "/dev/shm").glob(".upwell-attached-*")))
    found.append(get(user.add.remote(1)))
    kill_machine(4)
    found.append(outcome(user.add.remote(1), 60))
    return differs(found, [1, 2, 3, 4])


run(main)
