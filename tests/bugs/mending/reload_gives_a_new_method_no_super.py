# Bug U7134: fixed.
"""ERROR, with no fault. A paused job is mended by overriding a method in a subclass. The new method calls `super()`.
Seen: the command says that the job goes on, and the call raises `RuntimeError: super(): __class__ cell not found`.
From reading, a new method's private names (`self.__x`) are not mangled either. Right: the job ends with the mended
value. In the control the new method names its base.
"""

from tools.job_projects import *

WORLD = """
    class World:
        def reward(self, distance):
            return 1 / distance

    class Reach(World):
        goal = 0
"""
TRAIN = """
    import ray
    from world import Reach

    @ray.remote
    class Simulator:
        def __init__(self):
            self.world = Reach()

        def step(self, distance):
            return self.world.reward(distance)

    simulator = Simulator.remote()
    print("results", [ray.get(simulator.step.remote(distance)) for distance in (1, 0)])
"""


def main():
    begin(world=WORLD, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    call = "World.reward(self, distance + 1)" if CONTROL else "super().reward(distance + 1)"
    edit("world.py", "goal = 0\n", f"goal = 0\n\n    def reward(self, distance):\n        return {call}\n")
    if command("resume", "run", "--reload")[0]:
        return False
    time.sleep(3)
    reaches("run", "paused", "ended", "failed")
    text = command("logs", "run", "--tail", 6)[1]
    print("the job is", job("run")["state"])
    return "results [1.0, 1.0]" not in text


run(main)
