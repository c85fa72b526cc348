"""A MuJoCo pendulum has its mass randomised now and then, and keeps views of its joint and its controls."""

import math

import mujoco
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

XML = """<mujoco><worldbody><body name="pole"><joint name="hinge" axis="0 1 0" damping="0.1"/>
<geom type="capsule" fromto="0 0 0 0.1 0 0.5" size="0.03"/></body></worldbody>
<actuator><motor joint="hinge"/></actuator></mujoco>"""


class Pendulum:
    def __init__(self):
        self.model = mujoco.MjModel.from_xml_string(XML)
        self.data = mujoco.MjData(self.model)
        self.angle, self.control = self.data.joint("hinge").qpos, self.data.ctrl
        self.rng = np.random.default_rng(5)

    def step(self, number):
        if number % 25 == 0:
            self.model.body("pole").mass[0] = self.rng.uniform(1, 2)
        self.control[:] = math.sin(number / 7) - 0.5 * self.angle
        mujoco.mj_step(self.model, self.data, nstep=10)
        return self.data.time, self.angle.copy(), self.data.qvel.copy()


def main(trial):
    pendulum = ray.remote(Pendulum).remote()
    replies = trial.drive(pendulum.step.remote, node_of("Pendulum"), worker_of("Pendulum"), gap=200)
    twin = Pendulum()
    same("states", replies, [twin.step(number) for number in range(len(replies))])


if __name__ == "__main__":
    run(main)
