# Bug U7116: fixed.
"""WRONG state and lines written TWICE, after one ordinary fault. A learner trains in one call, and logs its weight
after each step. It raises at step 5, and is mended by `--reload`, which also changes its rate from 1 to 100. Its
node dies at step 8, before its next checkpoint. Seen: the replay runs the first five steps with the new rate too.
The weight ends at 1000, the log has steps 6 to 8 twice with other weights, and nothing is said. So it is with a GPU.
Right: 505, and each step once. The control kills nothing.
"""

from tools.job_projects import *

PARTS = """
    import os, time
    import ray

    @ray.remote
    class Learner:
        step = weight = 0

        def train(self):
            while self.step < 10:
                assert self.step != 5
                self.weight += 1
                self.step += 1
                with open("$OUT/log", "a") as file:
                    print(f"{self.step}:{self.weight}", file=file)
                while self.step == 8 and not os.path.exists("$OUT/go"):
                    time.sleep(0.1)
            return self.weight
"""
TRAIN = """
    import ray
    from parts import Learner

    print("weight", ray.get(Learner.remote().train.remote()))
"""


def main():
    begin(parts=PARTS, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("parts.py", "assert self.step != 5", "pass")
    edit("parts.py", "weight += 1", "weight += 100")
    assert command("resume", "run", "--reload")[0] == 0
    assert until(lambda: len(lines("log")) == 8)
    kill(node_of("actors", "Learner"))
    open(f"{OUT}/go", "w").close()
    last = command("wait", "run", show=False)[1].splitlines()[-1]
    print(last, "expected 505; log:", *lines("log"))
    return last != "weight 505" or len(lines("log")) != 10


run(main)
