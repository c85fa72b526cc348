# Bug U7124: fixed.
"""WRONG, with no fault. A job pauses, and its user edits the reward of an environment that runs in an
`AsyncVectorEnv`. `resume --reload` names that file and says that the job goes on with its edits. Seen: training goes
on with the old reward, and nothing says so. An evaluation in a task has the new one. Right: the new reward, or a
refusal or a warning that names the child processes. The control uses a `SyncVectorEnv`.
"""

from tools.job_projects import *

WORLD = """
    import gymnasium as gym

    class World(gym.Env):
        observation_space = action_space = gym.spaces.Discrete(2)

        def reset(self, seed=None, options=None):
            return 0, {}

        def step(self, action):
            return 0, 1.0, False, False, {}
"""
TRAIN = f"""
    import gymnasium as gym
    import ray
    from world import World

    @ray.remote
    class Collector:
        def __init__(self):
            self.envs = gym.vector.{"Sync" if CONTROL else "Async"}VectorEnv([World, World])
            self.envs.reset()

        def step(self, number):
            assert number != 2
            return float(self.envs.step([0, 0])[1].mean())

    @ray.remote
    def evaluate():
        return World().step(0)[1]

    collector = Collector.remote()
    rewards = [ray.get(collector.step.remote(number)) for number in range(4)]
    print("rewards", rewards, "evaluation", ray.get(evaluate.remote()))
"""


def main():
    begin(world=WORLD, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("train.py", "assert number != 2", "pass")
    edit("world.py", "1.0, False", "2.0, False")
    if command("resume", "run", "--reload")[0]:
        return False
    text = command("wait", "run", show=False)[1]
    print(text.splitlines()[-1], "expected [1.0, 1.0, 2.0, 2.0]")
    return "[1.0, 1.0, 2.0, 2.0]" not in text and "child" not in text


run(main)
