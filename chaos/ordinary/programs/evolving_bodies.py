"""A MuJoCo body gains links through its MjSpec, and is recompiled as it swings."""

import mujoco

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


class Body:
    def __init__(self):
        self.spec = mujoco.MjSpec()
        self.tip = self.spec.worldbody
        self.grow()
        self.model = self.spec.compile()
        self.data = mujoco.MjData(self.model)

    def grow(self):
        self.tip = self.tip.add_body(pos=[0.1, 0, 0])
        self.tip.add_joint(axis=[0, 1, 0], damping=0.01)
        self.tip.add_geom(size=[0.02, 0, 0], pos=[0.05, 0, 0])

    def step(self, i, cost=0.02):
        compute(cost)
        if i % 70 == 69:
            self.grow()
            self.model, self.data = self.spec.recompile(self.model, self.data)
        mujoco.mj_step(self.model, self.data, 5)
        return self.data.qpos.copy()


def main(trial):
    body, twin = ray.remote(Body).remote(), Body()
    told = trial.drive(body.step.remote, node_of("Body"), worker_of("Body"), gap=150)
    same("angles", told, [twin.step(i, 0) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
