# Bug U7804: fixed.
"""WRONG, silent, no fault. An actor has a loop under way: `run` of a Thread subclass, a generator `__iter__`, a
coroutine given to `create_task`, or a generator that has read a constant. It is edited, `resume --reload` says that
the job goes on with the edits, and the old code runs for good. docs/jobs.md: an edit is refused if the code is used
by a thread or a generator. In the control the first two are named where they are started, and are refused; the
others are left out.
"""

from tools.mending import *

# name: (script, lab.py, edits, right answer, what the control changes first)
CASES = {
    "thread_subclass": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

import threading, queue
class P(threading.Thread):
    def run(self):
        while True:
            step = self.i.get()
            self.o.put(step * 1)
@ray.remote
class A:
    def __init__(self):
        self.p = P(daemon=True); self.p.i, self.p.o = queue.Queue(), queue.Queue(); self.p.start()
    def go(self, s):
        check(s)
        self.p.i.put(s)
        return self.p.o.get()
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [
            ("self.p.start()", "threading.Thread(target=self.p.run, daemon=True).start()"),
            ("class P(threading.Thread)", "class P(threading.Thread)"),
            ("; threading.Thread(target=self.p.run, daemon=True).start()", "; self.p.go()"),
            (
                "    def run(self):",
                "    def go(self): threading.Thread(target=self.run, daemon=True).start()\n    def run(self):",
            ),
        ],
    ),
    "iter": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

class Data:
    def __iter__(self):
        for step in range(100):
            yield step * 1
@ray.remote
class A:
    def __init__(self): self.it = iter(Data())
    def go(self, s):
        check(s)
        return next(self.it)
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("iter(Data())", "Data().__iter__()")],
    ),
    "asyncio_task": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

import asyncio
@ray.remote
class A:
    t = None
    async def loop(self):
        while True:
            step = await self.i.get()
            self.o.put_nowait(step * 1)
    async def go(self, s):
        if not self.t:
            self.i, self.o = asyncio.Queue(), asyncio.Queue(); self.t = asyncio.create_task(self.loop())
        check(s)
        self.i.put_nowait(s)
        return await self.o.get()
""",
        [("lab.py", "step * 1", "step * 10")],
        "[0, 1, 2, 30, 40, 50]",
        [
            ("while True:\n            step", "while True:\n            step"),
            ("self.o.put_nowait(step * 1)", "self.o.put_nowait(scale(step))"),
            ("import asyncio", "import asyncio\ndef scale(step): return step * 1"),
        ],
    ),
    "generators_constant": (
        """a = lab.A.remote()
print([ray.get(a.go.remote(s)) for s in range(6)])
""",
        """import upwell as ray

K = 1
def table():
    while True:
        k = K
        for i in range(100): yield k
@ray.remote
class A:
    it = None
    def go(self, step):
        check(step)
        if self.it is None: self.it = table()
        return step * next(self.it)
""",
        [("lab.py", "K = 1", "K = 10")],
        "[0, 1, 2, 30, 40, 50]",
        [("yield k", "yield K")],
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
