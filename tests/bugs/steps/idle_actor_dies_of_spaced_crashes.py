# Bug A1: fixed.
"""The workers of two idle actors, one plain and one threaded, are killed five times, seconds apart. They are fully
restored each time, but the fourth kill ends them for good. Right: they still have their state. No call of theirs had
any part in the crashes."""

from tools.crashes import *


def main():
    start()
    tallies = [Tally.remote(), Tally.options(max_concurrency=2).remote()]
    get([tally.add.remote("a day's work") for tally in tallies])
    for _ in range(5):
        crash_worker_of("Tally", unless=lambda: "dead" in cli("list", "actors"))
        time.sleep(3)
    lost = [got for got in [outcome(tally.all.remote()) for tally in tallies] if got != ["a day's work"]]
    print(f"got {len(lost)} of 2 actors without their state, expected none", *lost[:1])
    return lost


run(main)
