# Bug O8: fixed.
"""Actors keep an unrecorded time in a date, a set of pairs and an object with slots, so a replay changes their state.
`upwell run --drill` looks into none of those, and reports "exact". It should say that each differed, and only those.
It also fails if `UPWELL_KEY_FILE` names the key of the user's own cluster."""

import re

from tools.commands import *

SHAPES = """
    class Point:
        __slots__ = ["x"]

        def __init__(self, x):
            self.x = x
"""
PROGRAM = """
    import datetime, pathlib, threading, time, upwell
    from shapes import Point

    def noise():
        return time.time_ns.__wrapped__() // 1000 % 10**9

    def steady(_):
        return datetime.date(2020, 1, 1), {(1, 2), (3, 4)}, Point(1), pathlib.Path("a"), threading.Lock(), iter([1])

    kinds = dict(Date=datetime.datetime.fromtimestamp, Pairs=lambda x: {(x, 1)}, Slots=Point, Steady=steady)
    for name, make in kinds.items():
        def step(self, make=make):
            self.steps, self.latest = self.steps + 1, make(noise())

        actor = upwell.remote(type(name, (), {"steps": 0, "step": step})).remote()
        upwell.get([actor.step.remote(), actor.step.remote()])
"""


def main():
    if not CONTROL:
        os.environ["UPWELL_KEY_FILE"] = script("other.key", "0" * 64)
    script("shapes.py", SHAPES)
    report = command("run", "--drill", "--cpus", 2, script("drift.py", PROGRAM))[2]
    print(report)
    verdicts = dict(re.findall(r"^  (\w+) +(\w+) ", report, re.MULTILINE))
    return differs(verdicts, {"Date": "DIFFERED", "Pairs": "DIFFERED", "Slots": "DIFFERED", "Steady": "exact"})


run(main)
