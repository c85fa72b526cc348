# Bug G1110: fixed.
"""docs/libraries.md: `ActorVectorEnv` "gives what `SyncVectorEnv` gives, bit for bit". No fault.

The environment keeps one `info` dict and updates it in place. With `AutoresetMode.SAME_STEP`, `final_info` should
have the finished episode's score, 20. It silently has the score after the reset, 0. The control returns a copy of
the dict."""

from tools.projects import *

import gymnasium
from gymnasium.vector import AutoresetMode, SyncVectorEnv
from upwell.util.gymnasium import ActorVectorEnv


class Game(gymnasium.Env):
    observation_space, action_space = gymnasium.spaces.Discrete(3), gymnasium.spaces.Discrete(2)

    def __init__(self):
        self.info = {}

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        self.steps = self.info["score"] = 0
        return 0, dict(self.info) if CONTROL else self.info

    def step(self, action):
        self.steps += 1
        self.info["score"] += 10
        return self.steps, 1.0, self.steps == 2, False, dict(self.info) if CONTROL else self.info


def final_scores(kind):
    envs = kind([Game, Game], autoreset_mode=AutoresetMode.SAME_STEP)
    envs.reset(seed=1)
    envs.step([0, 0])
    return envs.step([0, 0])[-1]["final_info"]["score"].tolist()


def main():
    start(3, 1)
    return differs(final_scores(ActorVectorEnv), final_scores(SyncVectorEnv))


run(main)
