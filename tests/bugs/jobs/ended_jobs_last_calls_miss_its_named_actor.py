# Bug O7613: fixed.
"""LOST, in silence, with no fault. A job ends with 0 while its learner has 19 saved calls of a second each. Each
looks up the job's other actor by name. Both live on, but the name is freed after 10 s, though nobody wants it. So
the last ten calls fail, and the job's output says nothing. Right: 20 lines, as with `--linger-s 100` (the control).
"""

from harness import *

SCRIPT = """
import sys, time
import upwell as ray

OUT = sys.argv[1]

@ray.remote(num_cpus=0)
class Store:
    def put(self, number):
        with open(OUT, "a") as file:
            print(number, file=file)

@ray.remote(num_cpus=0)
class Learner:
    def __init__(self, kept):
        self.kept = kept
    def save(self, number):
        time.sleep(1)
        ray.get(ray.get_actor("store").put.remote(number))

ray.init(namespace="lab")
learner = Learner.remote([Store.options(name="store").remote()])
ray.get(learner.save.remote(0))
for number in range(1, 20):
    learner.save.remote(number)
"""


def main():
    up(1, 2)
    Path(DIR, "train.py").write_text(SCRIPT)
    job = cli("submit", *["--linger-s", 100] * CONTROL, f"{DIR}/train.py", f"{DIR}/out").strip()
    cli("wait", job)
    time.sleep(28)
    print("its output:", repr(cli("logs", job)))
    return differs(len(Path(DIR, "out").read_text().split()), 20)


run(main)
