# Bug U7114: fixed.
"""LOST state and a WRONG answer, after one ordinary fault. A paused job is mended by an edit that adds a list, in
which the learner keeps its recent losses. The learner has a GPU, so it is saved by pickles. Three calls later its
node dies. Seen: the list is empty again, with no warning. That is so for a module's global and for a class
attribute, which is what `--reload` advises in place of an edit to a constructor. Right: it has all six items, as it
does in an actor that is saved by snapshots. The control kills nothing.
"""

from tools.job_projects import *

PARTS = """
    import ray

    @ray.remote(num_gpus=1)
    class Learner:
        def step(self, number):
            assert number != 2
            return 0
"""
TRAIN = """
    import os, time
    import ray
    from parts import Learner

    learner = Learner.remote()
    counts = [ray.get(learner.step.remote(number)) for number in range(5)]
    open("$OUT/half", "w").close()
    while not os.path.exists("$OUT/go"):
        time.sleep(0.1)
    print("counts", counts + [ray.get(learner.step.remote(number)) for number in range(5, 8)])
"""


def main():
    begin(3, 2, "--gpus", 1, parts=PARTS, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("parts.py", "import ray\n", "import ray\n\nRECENT = []\n")
    edit("parts.py", "assert number != 2", "RECENT.append(number)")
    edit("parts.py", "return 0", "return len(RECENT)")
    assert command("resume", "run", "--reload")[0] == 0
    assert until(lambda: os.path.exists(f"{OUT}/half"))
    kill(node_of("actors", "Learner"))
    open(f"{OUT}/go", "w").close()
    last = command("wait", "run", show=False)[1].splitlines()[-1]
    print(last, "expected [0, 0, 1, 2, 3, 4, 5, 6]")
    return "[0, 0, 1, 2, 3, 4, 5, 6]" not in last


run(main)
