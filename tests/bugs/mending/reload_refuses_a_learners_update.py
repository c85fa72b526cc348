# Bug U7807: fixed.
"""An ordinary mend is refused, for a false reason. A learner's `update` method is edited. Its constructor has
`self.config.update(overrides)`, on a dict, so `resume --reload` says that `update` is used by __init__, which has
run already. It takes a plain class: one given to `ray.remote(Learner)`, or an agent inside an actor. In the control
the constructor uses `|=`.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "wrapped": (
        """a = ray.remote(lab.Learner).remote({})
print([ray.get(a.update.remote(s)) for s in range(6)])
""",
        """
class Learner:
    def __init__(self, overrides):
        self.config = {"lr": 1}
        self.config.update(overrides)
    def update(self, step):
        check(step)
        return step * 1
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("self.config.update(overrides)", "self.config |= overrides")],
    ),
    "agent": (
        """a = lab.Learner.remote({})
print([ray.get(a.update.remote(s)) for s in range(6)])
""",
        """import upwell as ray

class Agent:
    def update(self, step):
        return step * 1
@ray.remote
class Learner:
    def __init__(self, overrides):
        self.config = {"lr": 1}
        self.config.update(overrides)
        self.agent = Agent()
    def update(self, step):
        check(step)
        return self.agent.update(step)
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("self.config.update(overrides)", "self.config |= overrides")],
    ),
}


def main():
    cluster, shown = Cluster().up(nodes=1, cpus=8), []
    for name, (script, lab, edits, right, control) in CASES.items():
        for old, new in control if CONTROL else ():
            assert old in script + lab, old
            script, lab = script.replace(old, new), lab.replace(old, new)
        got = mend(cluster, name, script, lab, edits)
        print(f"{name}: got {got}, expected {right}")
        shown += [name] * (got != right)
    print("showed in", shown)
    return bool(shown)


run(main)
