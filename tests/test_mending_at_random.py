"""Random edits of small projects, each with a death before, during or after its reload.

An edit is refused, and the job then ends as if it had never been made. Or the job goes on just as plain Python does if
it is started on the edited files, with the learner's state. `UPWELL_EDITS=500` tries so many.
"""

import os
import random
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest

from support import until, write_files

COUNT = int(os.environ.get("UPWELL_EDITS", "12"))
STEPS, BUG_STEP, GATE_STEP = 8, 3, 6


class Part(NamedTuple):
    """In each text `@@` stands for its number."""

    weight: int
    source: str
    call: str
    edits: tuple[tuple[str, str], ...] = ()
    """Other than that of the `+ 100` in a function's body."""
    constructor: str = "pass"


BODY = "def f@@(x):\n    return x * 2 + 100\n"
METHODS = (
    "class B@@:\n    size = 3\n    def f(self, x):\n        return x * self.size + 100\nclass C@@(B@@):\n    pass\n"
)
PARTS = [
    Part(
        12,
        BODY,
        "f@@(x)",
        (
            ("    return x * 2", "    return g@@(x)\ndef g@@(x):\n    return x * 5"),
            ("def f@@(x):\n    return x * 2", "import math\ndef f@@(x):\n    return math.isqrt(x)"),
            ("def f@@(x):\n    return x * 2", "S@@ = []\ndef f@@(x):\n    S@@.append(x)\n    return 0 * sum(S@@) + x"),
            ("(x):\n    return x * 2", "(x, by=7):\n    return x * by"),
            ("def f@@", "import functools\n@functools.cache\ndef f@@"),
        ),
    ),
    Part(6, "K@@ = 3\ndef f@@(x):\n    return x * K@@ + 100\n", "f@@(x)", (("K@@ = 3", "K@@ = 4"),)),
    Part(4, "K@@ = 3\ndef f@@(x, by=K@@):\n    return x * by + 100\n", "f@@(x)", (("= 3", "= 4"), ("by=K@@", "by=9"))),
    Part(
        4, "K@@ = 3\nL@@ = K@@ * 2\ndef f@@(x):\n    return x * L@@ + 100\n", "f@@(x)", (("= 3", "= 4"), ("* 2", "* 5"))
    ),
    Part(
        6,
        METHODS,
        "self.c@@.f(x)",
        (
            ("size = 3", "size = 4"),
            ("    pass", "    def f(self, x):\n        return super().f(x) + 1"),
            ("(B@@)", "(B@@, object)"),
        ),
        "self.c@@ = C@@()",
    ),
    Part(
        6,
        "def make@@(a, b):\n    def f(x):\n        return x * a + 100\n    return f\n",
        "self.f@@(x)",
        (("x * a", "x * b"), ("x * a", "x * a + b"), ("    def f", "    a += 1\n    def f")),
        "self.f@@ = make@@(2, 3)",
    ),
    Part(
        4,
        "def f@@(x):\n    return max([x, 5], key=lambda it: -it) + min([x, 4], key=lambda it: it) + 100\n",
        "f@@(x)",
        (("max([x, 5], key=lambda it: -it)", "0"), ("it: it)", "it: -it * x)")),
    ),
    Part(
        2,
        "T@@ = {\n    'a': lambda x: x,\n    'b': lambda x: -x,\n}\ndef f@@(x):\n    return x + 100\n",
        "self.t@@(f@@(x))",
        (("{\n", "{\n    'c': lambda x: 0,\n"), ("x: x,", "x: 2 * x,")),
        "self.t@@ = T@@['a']",
    ),
    # What these have given is kept.
    Part(1, f"import functools\n@functools.cache\n{BODY}", "f@@(x % 2)"),
    Part(1, f"{BODY}V@@ = f@@(1)\n", "x + V@@"),
    Part(1, BODY, "x + self.v@@", constructor="self.v@@ = f@@(1)"),
]
LEARNER = """
@ray.remote(num_cpus=0)
class Learner:
    def __init__(self, total):
        self.total = total
        CONSTRUCTORS

    def pid(self):
        return os.getpid()

    def update(self, step, x, policy):
        check("learner", step)
        self.total = (self.total * 3 + policy(x) + CALLS) % 10007
        return self.total

@ray.remote(num_cpus=0)
def sample(step):
    check("task", step)
    return step + 200
"""
SCRIPT = f"""
def policy(x):
    return x + 300

def shown(total):
    return total + 400

gate, first, last, total = sys.argv[1], *map(int, sys.argv[2:])
learner = Learner.options(checkpoint=CHECKPOINT).remote(total)
print("pids", os.getpid(), ray.get(learner.pid.remote()), flush=True)
for step in range(first, last):
    while step == {GATE_STEP} and not os.path.exists(gate):
        time.sleep(0.1)
    check("script", step)
    x = ray.get(sample.remote(step)) if PLACE != "learner" else step
    total = ray.get(learner.update.remote(step, x, policy))
    print("step", step, total, shown(total), flush=True)
"""
BUG = f"step == {BUG_STEP}"
PLAIN_RAY = """
    import types

    def get(value):
        return value

    def remote(**_):
        def wrap(target):
            def call(*args):
                made = target(*args)
                names = [it for it in vars(target) if it[0] != "_"] if isinstance(target, type) else None
                return types.SimpleNamespace(**{it: wrap(getattr(made, it)) for it in names}) if names else made

            return types.SimpleNamespace(remote=call, options=lambda **_: wrap(target))

        return wrap
"""


def project_of(seed):
    """Its files before and after, and whether the edit is of the body of a function whose old results nothing keeps."""
    draw = random.Random(seed)
    parts = draw.choices(PARTS, [it.weight for it in PARTS], k=draw.randint(2, 4))
    home, place = draw.choice(["train.py", "workers.py"]), draw.choice(["script", "task", "learner"])
    files = [draw.choice([home, "lab.py", "utils.py"]) for _ in parts]
    checkpoint, blank_lines = draw.choice(["auto", "pickle", "pickle_every_call"]), "\n" * draw.randrange(3)
    chosen = draw.randrange(len(parts))
    is_body = not parts[chosen].edits or draw.random() < 0.5
    edit = ("+ 100", "+ 101") if is_body else draw.choice(parts[chosen].edits)
    other = draw.choice([None, None, "+ 200", "+ 300", "+ 400"])

    def rendered(*, is_edited):
        head = "import os, sys, time\nimport ray\nfrom bugs import check\n"
        texts = {"lab.py": "", "utils.py": "", "workers.py": head, "train.py": head}
        calls, constructors = [], []
        for number, (part, file) in enumerate(zip(parts, files, strict=True)):
            source = part.source.replace(*edit) if is_edited and number == chosen else part.source
            texts[file] += source.replace("@@", str(number))
            uses = [it.replace("@@", str(number)) for it in (part.call, part.constructor)]
            for name in (f"{it}{number}" for it in ("f", "C", "make", "T", "V") if file != home):
                if any(f" {name}" in f" {it}".replace("(", " ") for it in uses):
                    texts[home] += f"from {file.removesuffix('.py')} import {name}\n"
            calls.append(uses[0])
            constructors.append(uses[1])
        texts[home] += LEARNER.replace("CONSTRUCTORS", "; ".join(constructors)).replace("CALLS", " + ".join(calls))
        texts["train.py"] += "from workers import Learner, sample\n" * (home != "train.py")
        texts["train.py"] += SCRIPT.replace("CHECKPOINT", repr(checkpoint)).replace("PLACE", repr(place))
        texts["bugs.py"] = f"def check(place, step):\n    assert not (place == {place!r} and {BUG})\n"
        if is_edited:
            texts = {
                file: blank_lines + (it.replace(other, f"{other} + 1") if other else it) for file, it in texts.items()
            }
        return texts

    return rendered(is_edited=False), rendered(is_edited=True), is_body and bool(parts[chosen].edits)


def mended(files):
    return files | {"bugs.py": files["bugs.py"].replace(BUG, "False")}


def steps_in(output):
    return [line for line in output.splitlines() if line.startswith("step ")]


def in_plain_python(folder, files, first, last, total):
    write_files(folder, mended(files) | {"ray.py": PLAIN_RAY})
    command = sys.executable, "-B", "train.py", ".", str(first), str(last), str(total)
    return steps_in(subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout)


def is_accepted(cluster, folder, seed):
    def suffer(now):
        if now == moment:
            os.kill(int(cluster.command("logs", name).partition("pids")[2].split()[victim]), signal.SIGKILL)

    before, after, _ = project_of(seed)
    draw, name, gate = random.Random(-seed), f"edit-{seed}", folder / "gate"
    moment, victim = draw.choice(["before", "during", "after"]), draw.randrange(2)
    project, flags = write_files(folder / "project", before), ["--working-dir", "."] * draw.randrange(2)
    cluster.run("submit", "--name", name, "--pause-on-error", *flags, "train.py", gate, 0, STEPS, 0, cwd=project)
    until(lambda: {"paused:", "pids"} <= set(cluster.run("logs", name).stdout.split()))
    suffer("before")
    write_files(project, mended(after))
    if refusal := cluster.run("resume", name, "--reload").stderr:
        assert "cannot be carried over" in refusal and cluster.job(name)["state"] == "paused", (seed, refusal)
        write_files(project, mended(after := before))
        cluster.command("resume", name, "--reload")
    suffer("during")
    if moment == "after":
        until(lambda: f"step {GATE_STEP - 1} " in cluster.command("logs", name))
    suffer("after")
    gate.touch()
    done = cluster.run("wait", name)
    expected = in_plain_python(folder / "before", before, 0, BUG_STEP, 0)
    expected += in_plain_python(folder / "after", after, BUG_STEP, STEPS, expected[-1].split()[2])
    assert steps_in(done.stdout) == expected and "left out" not in done.stderr, (seed, done.stderr)
    return not refusal


@pytest.mark.timeout(60 + 20 * COUNT)
def test_a_random_edit_is_refused_or_does_what_plain_python_would(own_cluster, tmp_path):
    own_cluster.up(3, 2)
    with ThreadPoolExecutor(4) as pool:
        accepted = list(pool.map(lambda it: is_accepted(own_cluster, tmp_path / str(it), it), range(1, COUNT + 1)))
    of_bodies = [it for seed, it in enumerate(accepted, 1) if project_of(seed)[2]]
    print(f"{sum(accepted)} of {COUNT} edits were accepted, and {sum(of_bodies)} of {len(of_bodies)} of a plain body")
    assert all(of_bodies)
