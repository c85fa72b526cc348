# Bug F1: fixed.
"""A task begins a table with open(path, "w"), and children append its rows. The replay truncates the table, and the
rows of the children that had finished are gone. Right: every row is there, at least once."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def trial(path, i):
    with open(path, "a") as table:
        table.write(f"{i},{i * i}\n")


@ray.remote
def sweep(path):
    with open(path, "w") as table:
        table.write("trial,score\n")
    for i in range(20):
        ray.get(trial.remote(path, i))
        if i == 14:
            pause()
    return "done"


def main():
    start()
    path = folder("sweep") / "scores.csv"
    job = sweep.remote(path)
    pause.kill_node()
    return differs("result and rows", (outcome(job), len(set(path.read_text().splitlines()[1:]))), ("done", 20))


run(main)
