# Bug U7803: fixed.
"""WRONG, silent, no fault. A script's `main()` calls `config()` once, ahead of its loop. `config` is edited, `resume
--reload` says that the job goes on with the edits, and the old settings go on. docs/jobs.md: refused, if used by a
line that the script has passed. In the control the line is at the script's top level, and the edit is refused.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "config": (
        """
@ray.remote
def f(s, c):
    lab.check(s)
    return s * c["k"]
def main():
    c = lab.config()
    out = []
    for s in range(6):
        out.append(ray.get(f.remote(s, c)))
    print(out)
main()
""",
        """def config():
    return {"k": 1}
""",
        [("lab.py", '"k": 1', '"k": 10')],
        "[0, 1, 2, 30, 40, 50]",
        [("def main():\n    c = lab.config()\n", "c = lab.config()\ndef main():\n")],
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
