# Bug O7075: fixed.
"""TWICE, in silence. One ordinary fault: a worker is killed. A job's task prints 40,000 lines, and is replayed.
`upwell logs` then has 80,000. Right: each line once. The limit is in journal/jobs.md only. It counts the prints of
the whole job, so other actors' lines use it up too. The control prints 20,000 lines.
"""

import collections

from tools.ext4_machines import *

LINES = 20_000 if CONTROL else 40_000
JOB = f"""
import os, pathlib, time, upwell

@upwell.remote
def evaluate():
    for episode in range({LINES}):
        print("episode", episode)
    with upwell.unrecorded(saves=False):
        pathlib.Path("{SHARED}/end.at").write_text(str(os.getpid()))
        while not os.path.exists("{SHARED}/end.go"):
            time.sleep(0.02)

upwell.get(evaluate.remote())
"""


def kept():
    return collections.Counter(line.split()[-1] for line in ask("logs", "sweep")[1].splitlines() if "episode" in line)


def main():
    machines()
    Path(SHARED, "job.py").write_text(JOB)
    assert ask("submit", "--name", "sweep", f"{SHARED}/job.py")[0] == 0
    worker = reached("end")
    until(lambda: len(kept()) == LINES)
    os.kill(worker, signal.SIGKILL)
    release("end")
    assert ask("wait", "sweep")[0] == 0
    return differs("lines in `upwell logs`", kept().total(), LINES)


run(main)
