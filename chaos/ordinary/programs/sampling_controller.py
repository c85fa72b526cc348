"""A predictive controller tries random controls on copies of a MuJoCo state, and applies the best."""

import copy

import mujoco
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same

XML = """<mujoco><worldbody><body><joint name="j" axis="0 1 0"/><geom size=".1" pos=".5 0 0"/></body></worldbody>
<actuator><motor joint="j"/></actuator></mujoco>"""


@ray.remote
class Controller:
    def __init__(self):
        self.model = mujoco.MjModel.from_xml_string(XML)
        self.data = mujoco.MjData(self.model)
        self.rng = np.random.default_rng()

    def cost(self, control):
        data = copy.copy(self.data)
        data.ctrl[0] = control
        mujoco.mj_step(self.model, data, 10)
        return abs(data.qpos[0])

    def step(self):
        self.data.ctrl[0] = min(self.rng.normal(0, 20, 4), key=self.cost)
        mujoco.mj_step(self.model, self.data)
        return self.data.ctrl[0], self.data.qpos[0]


def main(trial):
    controller = Controller.remote()
    replies = trial.drive(lambda _: controller.step.remote(), node_of("Controller"))
    model = mujoco.MjModel.from_xml_string(XML)
    data = mujoco.MjData(model)
    for control, angle in replies:
        data.ctrl[0] = control
        mujoco.mj_step(model, data)
        same("angle", [angle], data.qpos)


if __name__ == "__main__":
    run(main)
