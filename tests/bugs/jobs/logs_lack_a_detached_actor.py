# Bug O7064: fixed.
"""What a job's detached actor prints is in no kept output, nor is what its tasks print. Takes: no fault. Seen: the
script calls a learner with `lifetime="detached"`, which prints a line and has a task print another. `upwell logs`
has neither, though the script was still running. `--actor Learner` says that no such actor "has printed anything".
Right: both lines are kept, as they are without `detached` (the control).
"""

from tools.job_listings import *

SCRIPT = """
import sys, upwell

@upwell.remote
def evaluate():
    print("reward 3")

@upwell.remote
class Learner:
    def update(self):
        print("loss 7")
        upwell.get(evaluate.remote())

learner = Learner.options(name="learner", lifetime=sys.argv[1]).remote()
upwell.get(learner.update.remote())
print("done")
"""


def main():
    up(3, 2)
    submit("train", SCRIPT, arguments=["non_detached" if CONTROL else "detached"])
    assert command("wait", "train").returncode == 0
    time.sleep(3)
    print(command("logs", "train", "--actor", "Learner").stderr, end="")
    print("`upwell logs` has", kept := sorted(logs("train")))
    return kept != ["done", "loss 7", "reward 3"]


run(main)
