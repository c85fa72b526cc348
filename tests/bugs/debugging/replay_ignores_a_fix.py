# Bug O3302: fixed.
"""A method of an actor in a module raises. The user mends it, and runs `upwell replay`. That ran the old code, and
printed the mended line above the old error. It should run the new. The control has the mistake in a helper module."""

from harness import *

HELPER = """
def decay(learner):
    return learner.decay
"""
LEARNER = """
import time
import upwell as ray
import helper

@ray.remote
class Learner:
    def work(self, seconds):
        end = time.process_time() + seconds
        while time.process_time() < end:
            sum(range(10_000))

    def own(learner):
        return learner.decay

    def helped(self):
        return helper.decay(self)
"""
SCRIPT = """
import sys
import upwell as ray
from learner import Learner

learner = Learner.remote()
for _ in range(30):
    ray.get(learner.work.remote(float(sys.argv[1])))
ray.get(getattr(learner, sys.argv[2]).remote())
"""


def write(**modules):
    for name, text in modules.items():
        with open(f"{name}.py", "w") as file:
            file.write(text)


def upwell(verb, *args):
    command = [os.path.join(os.path.dirname(sys.executable), "upwell"), verb, "--dir", DIR, *args]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def main():
    up()
    os.chdir(tempfile.mkdtemp(dir=DIR))
    write(helper=HELPER, learner=LEARNER, train=SCRIPT)
    arguments = ["0", "helped"] if CONTROL else ["0", "own"]
    failure = upwell("submit", "--wait", "train.py", *arguments).stderr.split("upwell replay ")[1].split()[0]
    write(helper=HELPER.replace("learner.decay", "0.99"), learner=LEARNER.replace("learner.decay", "0.99"))
    again = upwell("replay", failure, "--no-debugger")
    print(f"the replay exits with {again.returncode}: {(again.stdout + again.stderr).splitlines()[-3:]}")
    return again.returncode != 0


run(main)
