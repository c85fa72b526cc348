# Bug C5: fixed.
"""Forty trials each change to a folder of their own, wait for an actor, and write `result.txt`. No fault. They share
a working directory, so many overwrite another's file and leave none of their own. Each folder should hold its own
trial's result."""

from tools.outcomes import *

from pathlib import Path


@ray.remote(num_cpus=0)
class Scorer:
    def score(self, number, ready_at):
        time.sleep(max(0, ready_at - time.time()))
        return number


@ray.remote
def trial(number, folder, scorer, ready_at):
    os.makedirs(folder, exist_ok=True)
    os.chdir(folder)
    Path("result.txt").write_text(str(ray.get(scorer.score.remote(number, ready_at))))


def main():
    ray.init(num_cpus=2)
    count, scorer, ready_at = 8 if CONTROL else 40, Scorer.remote(), time.time() + 3
    get([trial.remote(number, f"{DIR}/trial{number}", scorer, ready_at) for number in range(count)])
    files = [Path(DIR, f"trial{number}", "result.txt") for number in range(count)]
    right = sum(file.exists() and file.read_text() == str(number) for number, file in enumerate(files))
    return differs(f"{right} right files", f"{count} right files")


run(main)
