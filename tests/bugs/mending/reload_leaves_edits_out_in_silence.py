# Bug U7121: fixed.
"""WRONG answer, silent. No fault. `upwell resume --reload` says "The job goes on, with the edits", and the job goes
on without them, with no refusal and no warning. Each of these should give [0, 1, 2, 30, 40, 50], or be refused: -
default: `LR = 1` becomes 10, and is used as `def scale(step, lr=LR)`. - jit: the body of a function under `jax.jit`
is edited. `functools.cache` does the same. - derived: a function is edited whose result the module keeps, as in `LR
= schedule()`. - command: a module of the `--working-dir` is edited, and a call runs `python -c "import lab"`. With
`--control` each job has a plain function instead, and is right. Fix: refuse these as the other stale uses are
refused, and write edited files into the job's unpacked copy.
"""

from tools.mending import *

SCRIPT = """
@ray.remote
class Learner:
    def step(self, step):
        lab.check(step)
        return int(lab.scale(step))

learner = Learner.remote()
print([ray.get(learner.step.remote(step)) for step in range(6)])
"""
PLAIN = "def scale(step):\n    return step * 1\n", "step * 1", "step * 10"
LABS = {
    "default": ("LR = 1\ndef scale(step, lr=LR):\n    return step * lr\n", "LR = 1", "LR = 10"),
    "jit": ("import jax\n@jax.jit\n" + PLAIN[0], *PLAIN[1:]),
    "derived": (
        "def schedule():\n    return 1\nLR = schedule()\ndef scale(step):\n    return step * LR\n",
        "return 1",
        "return 10",
    ),
    "command": (
        "import subprocess, sys\ndef inner(step):\n    return step * 1\ndef scale(step):\n"
        "    return subprocess.check_output([sys.executable, '-c', f'import lab; print(lab.inner({step}))'])\n",
        *PLAIN[1:],
    ),
}


def main():
    cluster, found = Cluster().up(), {}
    for name, variant in LABS.items():
        lab, old, new = PLAIN if CONTROL else variant
        found[name] = mend(cluster, name, SCRIPT, lab, [("lab.py", old, new)])
    print(found)
    return any(it not in ("[0, 1, 2, 30, 40, 50]", "refused") for it in found.values())


run(main)
