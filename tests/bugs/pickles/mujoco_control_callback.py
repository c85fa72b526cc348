# Bug K4: fixed.
"""A simulator drives its motor from `mujoco.set_mjcb_control`. After a recovery there is no callback, so the motor
keeps its last command. It should follow the new target."""

from harness import *
from tools.checkpoints import *

WORLD = """<mujoco><worldbody><body><joint name="j" type="slide" axis="1 0 0"/><geom size="0.1"/></body></worldbody>
<actuator><motor joint="j"/></actuator></mujoco>"""


class Simulator:
    def __init__(self):
        import mujoco

        self.model, self.target = mujoco.MjModel.from_xml_string(WORLD), 0.0
        self.data = mujoco.MjData(self.model)
        mujoco.set_mjcb_control(self.control)

    def control(self, model, data):
        data.ctrl[0] = 200 * (self.target - data.qpos[0]) - 60 * data.qvel[0]

    def move_to(self, target):
        import mujoco

        self.target = target
        for _ in range(2000):
            mujoco.mj_step(self.model, self.data)
        return round(float(self.data.qpos[0]), 2)

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    simulator = ray.remote(Simulator).remote()
    assert get(simulator.move_to.remote(1.0), 120) == 1.0
    keep_busy(simulator)
    lose("Simulator")
    return differs(answer(simulator.move_to.remote(2.0)), 2.0)


run(main)
