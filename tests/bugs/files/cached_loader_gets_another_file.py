# Bug F4: fixed.
"""A task loads robots' settings through a cached function. Its worker has the first robot's already, so only the
second's file is read. The replay, in a fresh worker, is given that content for the first robot's file. Right: each
robot has its own mass."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)
cache = {}


def settings_of(robot):
    if robot not in cache:
        cache[robot] = json.loads((robot / "settings.json").read_text())
    return cache[robot]


@ray.remote
def weigh(robots, ledger=None):
    masses = {robot.name: settings_of(robot)["mass"] for robot in robots}
    if ledger:
        ray.get(ledger.add.remote("weighed"))
        pause()
    return masses


def main():
    start(3, 1)
    ant, humanoid = folder("ant"), folder("humanoid")
    (ant / "settings.json").write_text('{"mass": 1}')
    (humanoid / "settings.json").write_text('{"mass": 70}')
    ledger = Ledger.remote()
    get(ledger.read.remote())
    for _ in range(20):
        get(weigh.remote([ant]))
    job = weigh.remote([ant, humanoid], ledger)
    pause.kill_worker()
    return differs("masses", outcome(job), {"ant": 1, "humanoid": 70})


run(main)
