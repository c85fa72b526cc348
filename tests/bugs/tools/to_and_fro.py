"""An actor keeps a book on its machine's own ext4 disk, and is moved to and fro between machines 2 and 3."""

import pathlib
import sys

from tools.ext4_machines import *


def is_wrong_after(moves, cls):
    """It writes two lines ahead of each move. The control has one move."""
    machines()
    clerk, due = ray.remote(cls).options(**on(2)).remote(f"{LOCAL}/book"), []
    for victim in [2, 3, 2, 3][: 1 if CONTROL else moves]:
        for _ in range(2):
            due.append(str(len(due)))
            get(clerk.write.remote(due[-1]), 40)
        kill_machine(victim)
        get(clerk.ping.remote(), 40)
        boot(victim)
        ready()
    return differs("its book", outcome(clerk.read.remote()), due)
