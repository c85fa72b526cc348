# Bug O4306: fixed.
"""A call fails, a variable that another was made from is edited, and the call is replayed, with a snapshot and without.
Right: the replay has the edit, or says that it may lack it."""

from harness import *

HELPER = "RATE = 0\nBASE = 0\nTWICE = BASE * 2\nSET = 1\nSET = 0\n"
LEARNER = """
import dataclasses, helper, upwell
from helper import RATE
A = 0
B = A * 2
@dataclasses.dataclass
class Config:
    rate: float = 0
@upwell.remote
class Learner:
    def rest(self): pass
    def imported(self): return 1 / RATE
    def derived(self): return 1 / B
    def helpers(self): return 1 / helper.TWICE
    def deleted(self): return 1 / helper.SET
    def default(self): return 1 / Config().rate
"""
EDITS = {
    "imported": ("helper.py", "RATE = 0", "RATE = 1"),
    "derived": ("learner.py", "A = 0", "A = 1"),
    "helpers": ("helper.py", "BASE = 0", "BASE = 1"),
    "deleted": ("helper.py", "SET = 0\n", ""),
    "default": ("learner.py", "float = 0", "float = 1"),
}
MAIN = f"""
import json, subprocess, sys, upwell
from learner import Learner
checkpoint, *listing = sys.argv[1:]
upwell.init(runtime_env={{"env_vars": {{"UPWELL_SNAPSHOT_INTERVAL_S": "0.05"}} if checkpoint else {{}}}})
for name in {list(EDITS)}:
    learner = Learner.options(name=name, checkpoint=checkpoint or None).remote()
    while checkpoint and (name, checkpoint) not in [
        (it["name"], it["restores_from"]) for it in json.loads(subprocess.check_output(listing))
    ]:
        upwell.get(learner.rest.remote())
    try:
        upwell.get(getattr(learner, name).remote())
    except Exception as error:
        print(name, str(error).split("upwell replay ")[1].split()[0])
"""
FILES = {"helper.py": HELPER, "learner.py": LEARNER, "main.py": MAIN}


def write_files():
    for file, text in FILES.items():
        Path(file).write_text(text)
        os.utime(file, (1e9, 1e9))


def is_followed_or_told(name, call):
    file, old, new = EDITS[name]
    Path(file).write_text(FILES[file].replace(old, new))
    replay = subprocess.run([UPWELL, "replay", "--dir", DIR, call, "--no-debugger"], capture_output=True, text=True)
    write_files()
    return replay.returncode == 0 or "left out" in replay.stderr


def main():
    environment, outcomes = os.environ | {"UPWELL_ADDRESS": up(1, 2, "--copies", 1)}, []
    for checkpoint in "", "snapshot":
        os.chdir(tempfile.mkdtemp(dir=DIR))
        write_files()
        command = [sys.executable, "main.py", checkpoint, UPWELL, "list", "actors", "--json", "--dir", DIR]
        failures = subprocess.check_output(command, env=environment, text=True).splitlines()
        outcomes += [is_followed_or_told(*line.split()) for line in failures]
    return differs(outcomes, [True] * 2 * len(EDITS))


run(main)
