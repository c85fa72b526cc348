# Bug U7802: fixed.
"""WRONG, silent, no fault. A function is handed to an actor's constructor, as an argument of `remote` or as a
default. The constructor jits it, or calls it to make its environment. It is edited, `resume --reload` says that the
job goes on with the edits, and the old trace or result goes on. docs/jobs.md: it refuses an edit of code that
`jax.jit` or a constructor has used. In the control the constructor names the function itself, and the edit is
refused.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "jitted_argument": (
        """
def loss(step): return step * 1
a = lab.A.remote(loss)
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

import jax
@ray.remote
class A:
    def __init__(self, fn):
        self.f = jax.jit(fn)
    def go(self, step):
        check(step)
        return int(self.f(step))
""",
        [("train.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("lab.A.remote(loss)", "lab.A.remote(jax.jit(loss))"), ("def loss", "import jax\ndef loss")],
    ),
    "jitted_default": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

import jax
def loss(step): return step * 1
@ray.remote
class A:
    def __init__(self, fn=loss):
        self.f = jax.jit(fn)
    def go(self, step):
        check(step)
        return int(self.f(step))
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("self, fn=loss", "self"), ("jit(fn)", "jit(loss)")],
    ),
    "env_factory": (
        """
def make_env(): return {"k": 1}
a = lab.A.remote(make_env)
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

@ray.remote
class A:
    def __init__(self, make):
        self.env = make()
    def go(self, step):
        check(step)
        return step * self.env["k"]
""",
        [("train.py", '"k": 1', '"k": 10')],
        "[0, 1, 2, 30, 40, 50]",
        [("lab.A.remote(make_env)", "lab.A.remote(make_env())"), ("make()", "make")],
    ),
}


def main():
    cluster, shown = Cluster().up(nodes=1, cpus=8), []
    for name, (script, lab, edits, right, control) in CASES.items():
        for old, new in control if CONTROL else ():
            assert old in script + lab, old
            script, lab = script.replace(old, new), lab.replace(old, new)
        got = mend(cluster, name, script, lab, edits)
        print(f"{name}: got {got}, expected {right} or a refusal")
        shown += [name] * (got not in (right, "refused"))
    print("showed in", shown)
    return bool(shown)


run(main)
