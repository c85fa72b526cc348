"""A PyBullet planner drops cubes, and rewinds its world to states that it saved in the engine's memory."""

import pybullet
import pybullet_data

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


class Bin:
    def __init__(self):
        pybullet.connect(pybullet.DIRECT)
        pybullet.setAdditionalSearchPath(pybullet_data.getDataPath())
        pybullet.setGravity(0, 0, -9.8)
        pybullet.loadURDF("plane.urdf")
        self.cubes = [pybullet.loadURDF("cube_small.urdf", [i, 0, 0.5]) for i in range(3)]
        self.states = []

    def push(self, i, cost=0.02):
        compute(cost)
        if i % 25 == 0:
            self.states.append(pybullet.saveState())
        if i % 40 == 39:
            pybullet.restoreState(self.states[len(self.states) // 2])
        pybullet.resetBaseVelocity(self.cubes[i % 3], [0, 0.1, 0.2])
        pybullet.stepSimulation()
        return [pybullet.getBasePositionAndOrientation(cube)[0] for cube in self.cubes]


def main(trial):
    world = ray.remote(Bin).remote()
    told = trial.drive(world.push.remote, node_of("Bin"), node_of("Bin"), gap=150)
    twin = Bin()
    same("poses", told, [twin.push(i, 0) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
