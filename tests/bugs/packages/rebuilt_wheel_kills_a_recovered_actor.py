# Bug G7139: fixed.
"""A lab keeps its simulator's wheel in a shared folder, and rebuilds it under the same version while an earlier run
goes on. It takes one ordinary fault: the actor's machine dies, and the next one has yet to install the environment.
Seen: the next machine installs the new wheel under the old lock's name, the replay differs, and the actor is dead
for good. With no fault, tasks of one program likewise run two builds on two machines, with no warning. Right: 4, 5,
6. The control rebuilds nothing.
"""

from tools.lab_software import *


@ray.remote
class Simulator:
    position = 0

    def step(self):
        import legs

        self.position += legs.STRIDE
        return self.position


def main():
    start(3, 1)
    wheel("wheels", "legs", "0.1.0", "STRIDE = 1")
    victim = ray.nodes()[-1]["NodeID"]
    packages = ["--no-index", f"--find-links {ROOT}/wheels", "legs==0.1.0"]
    simulator = Simulator.options(runtime_env={"pip": packages}, **on(victim, soft=True)).remote()
    assert get([simulator.step.remote() for _ in range(3)], 90) == [1, 2, 3]
    if not CONTROL:
        wheel("wheels", "legs", "0.1.0", "STRIDE = 100")
    lose_machine(victim)
    return differs(answer([simulator.step.remote() for _ in range(3)]), [4, 5, 6])


run(main)
