"""Which edits `upwell resume --reload` accepts, and what it says of the others."""

import sys
import textwrap
import types

import pytest

from upwell._commands.carrying_over import obstacles_to
from upwell._core import pauses
from upwell._worker.steps.edited_file import EditedFile
from upwell._worker.steps.uses import Progress

SCRIPT = """\
    import numpy as np, ray, lab
    RATE = 0.1
    settings = parse()

    @ray.remote(num_cpus=1)
    class Learner:
        def __init__(self):
            self.rate = RATE

        def step(self):
            return self.rate

    WARMUP = lab.warmup()
    for number in range(lab.STEPS):
        print(lab.report(number) * lab.SCALE)

    def last(): return "late"
"""
LAB = """\
    import dataclasses, functools, threading
    import jax, ray, torch
    from units import METRE

    STEPS, LEFT = 5, 0
    SCALE = 2
    LIMIT = 3
    TABLE = {"a": 1}
    SEEN = []
    TERMS = {"speed": lambda it: it}

    def warmup(): return 10
    def report(number): return clip(number) + TABLE["a"]
    def clip(number, limit=LIMIT, seen=[]): return SEEN.append(number)
    def schedule(): return 11
    PACE = schedule()
    def unused(): return 12

    def error(x): return x - 13
    @jax.jit
    def loss(x): return error(x) * 14
    @functools.cache
    def slow(): return 15
    def traced(x): return 16
    def make_step():
        def step(x): return 17
        return step
    def run(x): return jax.grad(traced)(x) + jax.jit(make_step())(x)

    def make(bonus, weight):
        def reward(step): return step + bonus
        return reward
    def best(rows): return max(rows, key=lambda it: it[0])

    def timed(function):
        def call(*args): return function(*args)
        return call
    @timed
    @torch.no_grad()
    def act(): return 18

    def batches(): yield 19
    def rows(): yield 20

    @dataclasses.dataclass
    class Settings:
        size: int = 21

    class World:
        goal = 22
        count = 23
        def __init__(self):
            self.reset()
            self.reward = make(1, 2)
        def reset(self): self.at = 24
        def step(self):
            self.count += self.goal
            self.left = batches()
            threading.Thread(target=self.serve).start()
            return [it for it in rows()]
        def serve(self): return 25

    class Reach(World):
        def serve(self): return 26

    @ray.remote
    class Server:
        def answer(self): return helper()
    def helper(): return 27

    class Table:
        def __init__(self, kind): self.first = getattr(self, kind)()
        def linear(self): return 29
        def __hash__(self): return 30

    task = ray.remote(num_cpus=0)
    def first(): return 31
    def second(): return 32
    @task
    def third(): return 33
    ONE, TWO = ray.remote(num_cpus=0)(first), task(second)

    async def poll():
        while await ready(): print(28)
    def begin(): asyncio.create_task(poll())
"""
FILES = {
    "/p/job.py": SCRIPT,
    "/p/lab.py": LAB,
    "/p/units.py": "METRE = 100\n",
    "/p/plot.py": "import lab\nlab.report(1)\n",
}
PROGRESS = Progress(bound=frozenset(["RATE", "settings", "Learner", "WARMUP", "number"]))


def obstacles(old, new, progress=PROGRESS):
    had = {file: textwrap.dedent(it).encode() for file, it in FILES.items()}
    (file,) = [file for file, it in had.items() if old.encode() in it]
    return obstacles_to(had, {file: had[file].replace(old.encode(), new.encode(), 1)}, "/p/job.py", progress)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("return self.rate", "return self.rate * 2 + np.pi"),
        ("RATE = 0.1", "RATE = 0.1\nimport math\nHALF = 1 / 2\ndef root(x): return math.sqrt(x)"),
        ("clip(number) +", "clip(number) -"),
        ("SCALE = 2", "SCALE = 3"),
        ('{"a": 1}', '{"a": 2}'),
        ("SEEN = []", "SEEN = []\nimport collections\nRECENT = collections.deque(maxlen=5)\nclass New: pass"),
        ("seen=[])", "seen=[], margin=0.5)"),
        ("def unused(): return 12", "def renamed(): return 12"),
        ("step + bonus", "step - bonus"),
        ("key=lambda it: it[0])", "key=lambda it: it[len(rows)]) + min(rows, key=lambda it: -it)"),
        ("return 18", "return 0"),
        ("return 31", "return 0"),
        ("return 32", "return 0"),
        ("return 33", "return 0"),
        ("yield 20", "yield 0"),
        ("goal = 22", "goal = 0"),
        ("class Reach(World):", "class Reach(World):\n    def step(self): return super().step()"),
        ("def reset(self): self.at = 24", 'def reset(self):\n        """Anew."""\n        self.at = 24'),
        ("import jax, ray, torch", "import torch, jax, ray"),
    ],
)
def test_an_edit_of_a_kind_that_is_exact_is_accepted(old, new):
    assert obstacles(old, new) == []


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("return self.rate", "yield self.rate", "job.py:10: Learner.step: it has come to yield"),
        ("return self.rate", "return super().step()", "Learner.step: it has come to use `super()`"),
        ("return self.rate", "return settings.rate", "Learner.step: the script's settings was not sent"),
        ("step(self):\n        return self.rate", "step(self, batch): pass", "Learner.step: its callers keep"),
        ("num_cpus=1", "num_cpus=2", "Learner: its decorators"),
        ("class Learner:", "class Learner(Base):", "Learner: its instances keep"),
        ("RATE = 0.1", "RATE = 0.2", "RATE: it is used by Learner.__init__, which has run already"),
        ("settings = parse()", "settings = parse(1)", "job.py:3: the script's own statements"),
        ("RATE = 0.1", "RATE = 0.1\nclass Other: pass", "Other: a script can gain plain functions"),
        ('"late"', '"later"', "last: the script may be yet to define it"),
        ("return 10", "return 0", "warmup: it has been used at job.py:13"),
        ("STEPS, LEFT = 5, 0", "STEPS, LEFT = 6, 0", "it would have run as the file was imported"),
        ("LIMIT = 3", "LIMIT = 4", "LIMIT: it has been used at lab.py:14"),
        ("METRE = 100", "METRE = 1", "METRE: it has been used at lab.py:3"),
        ("SEEN = []", "SEEN = [1]", "SEEN: the job may have changed or kept its value"),
        ("SEEN = []", "SEEN = []\nSEEN.append(1)", "lab.py:10: it would have run"),
        ("SEEN = []", "SEEN = []\nFIRST = report(0)", "FIRST: to define it would run the job's own code"),
        ("PACE = schedule()", "", "it has run, and cannot be undone"),
        ('{"speed":', '{"up": lambda it: 1, "speed":', "TERMS: it has been bound already"),
        ("limit=LIMIT", "limit=SCALE", "clip: the default of limit is computed"),
        ("return 11", "return 0", "schedule: it has been used at lab.py:16"),
        ("x - 13", "x", "error: it is used by loss, which has @jax.jit"),
        ("* 14", "", "loss: it has @jax.jit"),
        ("return 15", "return 0", "slow: it has @functools.cache"),
        ("return 16", "return 0", "traced: it is given to jax.grad"),
        ("return 17", "return 0", "make_step.step: it is used by make_step, which is given to jax.jit"),
        ("step + bonus", "step + weight", "make.reward: it has come to use"),
        ("yield 19", "yield 0", "batches: the generator that it makes"),
        ("size: int = 21", "size: int = 0", "Settings.size: its decorator or its base"),
        ("count = 23", "count = 0", "count: the job may have changed"),
        ("self.at = 24", "self.at = 0", "World.reset: it is used by World.__init__"),
        ("return 25", "return 0", "World.serve: it is given to threading.Thread"),
        ("return 29", "return 0", "Table.linear: it is used by Table.__init__"),
        ("return 30", "return 0", "Table.__hash__: Python calls it unseen"),
        ("print(28)", "print(0)", "poll: the loop that is started"),
        ("def serve(self): return 26", "pass", "serve: it cannot be taken away"),
        (
            "class Reach(World):",
            "class Reach(World):\n    def reset(self): pass",
            "reset: it is used by World.__init__",
        ),
        ("class Reach(World):", "class Reach(World):\n    def __eq__(self, _): pass", "Reach.__eq__"),
        ("def helper(): return 27", "def helper(): return 27\ndef helper(): pass", "helper: it has been bound already"),
    ],
)
def test_any_other_is_refused_by_name(old, new, expected):
    found = obstacles(old, new)
    assert len(found) == 1 and expected in found[0], found


@pytest.mark.parametrize(
    "line",
    [
        "lab.Server.options(lifetime='detached').remote()",
        "lab.Server.options(deterministic=True).remote()",
        "subprocess.run([sys.executable, 'evaluate.py'])",
    ],
)
def test_an_edit_is_refused_if_the_job_may_go_on_to_start_what_takes_none(monkeypatch, line):
    monkeypatch.setitem(FILES, "/p/job.py", f"{SCRIPT}    {line}\n")
    assert "takes no edits" in obstacles("return 27", "return 0")[0]


@pytest.mark.parametrize(
    ("holder", "old", "is_refused"),
    [
        ((pauses.DETACHED, "Server"), "return 27", True),
        ((pauses.DETERMINISTIC, "Other"), "return 27", False),
        ((pauses.CHILD, ""), "return 27", False),
        ((pauses.CHILD, ""), "return self.rate", False),
        ((pauses.CHILD, ""), "yield 20", True),
    ],
)
def test_an_edit_is_refused_if_what_takes_none_may_use_it(holder, old, is_refused):
    found = obstacles(old, f"{old} + 1", PROGRESS._replace(holders=frozenset([holder])))
    assert [holder[0] in it for it in found] == [True] * is_refused


@pytest.mark.skipif(sys.version_info < (3, 11), reason="Its code has no qualified names")
def test_a_method_is_edited_once_in_each_module_of_its_file_though_a_namesake_takes_its_lines(monkeypatch):
    before = b"class Old:\n def reward(self): return 1\n"
    source = before.replace(b"Old", b"New") + before.replace(b"1", b"len(SEEN)") + b"SEEN = [0]\n"
    modules, omissions = [types.ModuleType(it) for it in ("lab", "project.lab")], []
    for module in modules:
        module.__file__ = "/p/lab.py"
        monkeypatch.setitem(sys.modules, module.__name__, module)
        exec(compile(before, "/p/lab.py", "exec"), vars(module))
    edited = EditedFile("/p/lab.py", before, source, omissions.append)
    edited.apply([it.Old.reward for it in modules], [], edited.loaded_modules())
    modules[0].SEEN.append(0)
    edited.apply([method for it in modules for method in (it.Old.reward, it.New.reward)], [], [])
    assert [(it.Old().reward(), it.New().reward()) for it in modules] == [(2, 1), (1, 1)] and not omissions
