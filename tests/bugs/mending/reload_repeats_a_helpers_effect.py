# Bug U7805: fixed.
"""TWICE and LOST, silent, no fault. The script's statement calls a helper and then raises at a typo. After `resume
--reload` the helper is run again, since it is taken to change nothing: an item of a queue or an iterator is lost, an
array is updated twice by `out=`, a line is written twice by `print(file=)`, or an `extend` that raised halfway adds
its first items again. docs/jobs.md: calls are made again only if known to change nothing but what is printed. In the
control each helper has the same effect in other words, and is refused.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "queue_argument": (
        """
import queue
q = queue.Queue()
for i in range(9): q.put({"r": i})
def take(source):
    return source.get()
out = []
for s in range(6):
    out.append(take(q)["r" if s != 3 else "rr"])
print(out)
""",
        """""",
        [("train.py", '"rr"', '"r"')],
        "[0, 1, 2, 3, 4, 5]",
        [("source.get()", "source.get_nowait()")],
    ),
    "islice": (
        """
sampler = lab.Sampler()
out = []
for s in range(6):
    out.append(sampler.take(1)[0 if s != 3 else 7])
print(out)
""",
        """
import itertools
class Sampler:
    def __init__(self): self.it = iter(range(100))
    def take(self, n):
        return list(itertools.islice(self.it, n))
""",
        [("train.py", "else 7", "else 0")],
        "[0, 1, 2, 3, 4, 5]",
        [("list(itertools.islice(self.it, n))", "[next(self.it) for _ in range(n)]")],
    ),
    "numpy_out": (
        """
import numpy as np
w = np.zeros(1)
def update(w, s):
    np.add(w, 1, out=w)
    return {"a": 1}["a" if s != 3 else "b"]
for s in range(6):
    update(w, s)
print(w)
""",
        """""",
        [("train.py", 'else "b"', 'else "a"')],
        "[6.]",
        [("np.add(w, 1, out=w)", "w += 1")],
    ),
    "extend": (
        """
rows = [{"r": 0}, {"r": 1}, {"rr": 2}]
out = []
out.extend(r["r"] for r in rows)
print(out)
""",
        """""",
        [("train.py", 'r["r"] for', 'r.get("r", 2) for')],
        "[0, 1, 2]",
        [("out.extend(", "out += list(")],
    ),
    "print_to_a_file": (
        """
import io
f = io.StringIO()
def report(s):
    print(s, file=f)
    return {"a": 1}["a" if s != 3 else "b"]
for s in range(6):
    report(s)
print(f.getvalue().split())
""",
        """""",
        [("train.py", 'else "b"', 'else "a"')],
        "['0', '1', '2', '3', '4', '5']",
        [("print(s, file=f)", "f.write(f'{s} ')")],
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
