# Bug K140: open.
# Symptom: "got [1, 2, 'ActorDiedError'], expected"
"""An actor counts in a segment whose maker is never restarted. Their machine dies, and no copy of the segment is left.
Right: the user goes on."""

from tools.own_disks import *
from tools.segment_users import Board


def main():
    start_machines()
    found = [get((maker := on(4, Board).options(recovery="restart").remote(8)).add.remote(1))]
    found.append(get((user := on(4, Board).remote()).add.remote(1)))
    kill_machine(4)
    print(said := outcome(user.add.remote(1), 90))
    return differs([*found, said.partition(":")[0] if isinstance(said, str) else said], [1, 2, 3])


run(main)
