# Bug U7808: fixed.
"""WRONG, silent, no fault. An actor's inherited method raises. The mend gives the actor's class a method that
overrides it. `resume --reload` accepts that, and later calls run the new method, but the failed call begins again in
the base's. In the control the class has had its own method all along, and its body is edited.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "override": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

class B:
    def go(self, step):
        check(step)
        return step
class C(B):
    pass
A = ray.remote(C)
""",
        [("lab.py", "    pass\nA", "    def go(self, step): return step * 10\nA")],
        "[0, 1, 2, 30, 40, 50]",
        [],
    ),
}


def main():
    cluster, shown = Cluster().up(nodes=1, cpus=8), []
    for name, (script, lab, edits, right, control) in CASES.items():
        if CONTROL:
            lab = lab.replace("    pass\n", "    def go(self, step): return super().go(step) * 1\n")
            edits = [("lab.py", ") * 1", ") * 10")]
        got = mend(cluster, name, script, lab, edits)
        print(f"{name}: got {got}, expected {right} or a refusal")
        shown += [name] * (got not in (right, "refused"))
    print("showed in", shown)
    return bool(shown)


run(main)
