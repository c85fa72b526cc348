"""A PyBullet arm, whose library is imported only when the first episode begins."""

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class Arm:
    def __init__(self):
        self.robot = None

    def step(self, target):
        import pybullet
        import pybullet_data

        if self.robot is None:
            pybullet.connect(pybullet.DIRECT)
            pybullet.setAdditionalSearchPath(pybullet_data.getDataPath())
            pybullet.setGravity(0, 0, -9.8)
            self.robot = pybullet.loadURDF("kuka_iiwa/model.urdf", useFixedBase=True)
        pybullet.setJointMotorControlArray(self.robot, range(7), pybullet.POSITION_CONTROL, [target] * 7)
        for _ in range(4):
            pybullet.stepSimulation()
        return [joint[:2] for joint in pybullet.getJointStates(self.robot, range(7))]


def main(trial):
    arm = ray.remote(Arm).remote()
    told = trial.drive(lambda step: arm.step.remote(step % 40 / 40), node_of("Arm"), node_of("Arm"), gap=150)
    twin = Arm()
    same("joints", told, [twin.step(step % 40 / 40) for step in range(len(told))])


if __name__ == "__main__":
    run(main)
