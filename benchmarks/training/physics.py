"""Real MuJoCo in place of the simulators' busy loops, for `--mujoco`. It keeps its `MjSpec`, which no pickle holds."""

import time
import zlib
from pathlib import Path

import gymnasium
import mujoco

from . import model

CHEETAH = Path(gymnasium.__file__).parent / "envs/mujoco/assets/half_cheetah.xml"
CALIBRATION_STEPS = 200
CALIBRATION_MS = 5.0
FIRST_GUESS_PER_MS = 50.0


class World:
    """Its observations depend on every bit of the robot's pose."""

    def __init__(self, seed: int, index: int, rate_per_ms: float):
        self._rate_per_ms = rate_per_ms
        self._spec = mujoco.MjSpec.from_file(str(CHEETAH))
        self._model = self._spec.compile()
        self._data = mujoco.MjData(self._model)
        self._rest = model.Simulator(seed, index)

    def step(self, action: int, ms: float) -> int:
        self._data.ctrl[:] = [(action >> 8 * joint & 255) / 127.5 - 1 for joint in range(self._model.nu)]
        mujoco.mj_step(self._model, self._data, max(1, round(ms * self._rate_per_ms)))
        return self._rest.step(action ^ zlib.crc32(self._data.qpos))

    def state(self) -> int:
        return self._rest.state()


class Simulator:
    """Unlike the fixed job's, it does not note where it ran: an open file of one machine's would tie it to that."""

    def __init__(self, setup, index: int):
        self._world = World(setup.seed, index, setup.physics_per_ms)

    def step(self, _call: int, action: int, ms: float) -> int:
        return self._world.step(action, ms)

    def state(self) -> int:
        return self._world.state()


def calibrate() -> float:
    """How many steps of physics take a millisecond of this processor's time, so that a step is as long as its name."""
    world, observation, began_s = World(0, 0, FIRST_GUESS_PER_MS), 0, time.thread_time()
    for _ in range(CALIBRATION_STEPS):
        observation = world.step(observation, CALIBRATION_MS)
    return FIRST_GUESS_PER_MS * CALIBRATION_STEPS * CALIBRATION_MS / (1e3 * (time.thread_time() - began_s))
