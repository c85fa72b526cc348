"""`upwell replay` runs the code that it prints."""

import os
import subprocess
import sys

import pytest

FILES = {
    "helper.py": "RATE = 0\n\ndef divide(by=0):\n    return 1 / by\n\ndef rate():\n    return 1 / RATE\n"
    "PACE = 0\ndef paced(by=PACE):\n    return 1 / by\n"
    "def schedule():\n    return 0.0\nFIRST = schedule()\n"
    "import functools\n@functools.cache\ndef cached():\n    return False\n",
    "learner.py": """
import upwell
import helper

LIMIT = 0

@upwell.remote
class Learner:
    size = 0
    def rest(self):
        helper.cached()
    def paced(self):
        return helper.paced()
    def scheduled(self):
        return 1 / helper.FIRST
    def cached(self):
        return 1 / helper.cached()
    def body(self):
        return 1 / 0
    def variable(self):
        return 1 / LIMIT
    def attribute(self):
        return 1 / self.size
    def method(self):
        return self.missing()
    def default(self):
        return helper.divide()
    def helpers_variable(self):
        return helper.rate()
""",
    "main.py": """
import json, subprocess, sys, upwell
from learner import Learner

@upwell.remote
def task():
    return 2 / 0

name, manner, *listing = sys.argv[1:]
is_saved = "snapshot" in manner
env = {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.05"}} if is_saved else {}
env |= {"py_modules": ["helper.py"]} if "py_modules" in manner else {}
upwell.init(runtime_env=env | ({"working_dir": "."} if "working_dir" in manner else {}))
learner = Learner.options(name="learner", checkpoint="snapshot" if is_saved else None).remote()
while is_saved and not any(it["restores_from"] == "snapshot" for it in json.loads(subprocess.check_output(listing))):
    upwell.get(learner.rest.remote())
upwell.get(task.remote() if name == "task" else getattr(learner, name).remote())
""",
}
EDITS = {
    "body": ("learner.py", "return 1 / 0", "return 1 / 1"),
    "variable": ("learner.py", "LIMIT = 0", "import math\nLIMIT = math.pi"),
    "attribute": ("learner.py", "size = 0", "size = 1"),
    "method": ("learner.py", "size = 0", "size = 0\n    def missing(self):\n        pass"),
    "default": ("helper.py", "by=0", "by=1"),
    "helpers_variable": ("helper.py", "RATE = 0", "RATE = 1"),
    "task": ("main.py", "2 / 0", "2 / 1"),
}
CASES = [(name, manner) for name in EDITS for manner in ("plain", "snapshot") if (name, manner) != ("task", "snapshot")]
CASES += [(name, manner) for name in ("variable", "default") for manner in ("working_dir", "working_dir snapshot")]
CASES += [("default", "py_modules"), ("default", "py_modules snapshot")]
KEPT = {
    "paced": ("helper.py", "PACE = 0", "PACE = 1"),
    "scheduled": ("helper.py", "return 0.0", "return 1.0"),
    "cached": ("helper.py", "return False", "return True"),
}
"""A snapshot has what came of the old one."""
CASES += [(name, "snapshot") for name in KEPT]


def lines_shown(ended):
    return [
        line.strip() for line in ended.stderr.splitlines() if line.strip().startswith("return") and "(*" not in line
    ][-1:]


@pytest.mark.parametrize(("name", "manner"), CASES)
def test_an_edit_is_run(name, manner, own_cluster, tmp_path):
    own_cluster.up(1, 2)
    (folder := tmp_path / "project").mkdir()
    for file, text in FILES.items():
        (folder / file).write_text(text)
        os.utime(folder / file, (1e9, 1e9))

    def run(*command):
        variables = os.environ | {"UPWELL_ADDRESS": own_cluster.address}
        return subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True)

    failed = run(sys.executable, "main.py", name, manner, *own_cluster.command_line("list", "actors", "--json"))
    replay = own_cluster.command_line("replay", failed.stderr.split("upwell replay ")[1].split()[0], "--no-debugger")
    file, old, new = (EDITS | KEPT)[name]
    (folder / file).write_text("# A line.\n" * 3 + FILES[file])
    unmended = run(*replay)
    assert unmended.returncode == 1
    assert lines_shown(unmended) == lines_shown(failed)
    (folder / file).write_text("# A line.\n" + FILES[file].replace(old, new))
    mended = run(*replay)
    assert (mended.returncode, "left out" in mended.stderr) == (name in KEPT, name in KEPT), mended.stderr
