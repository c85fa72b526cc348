# Bug U7113: fixed.
"""LOST actor, after one ordinary fault. A paused job is mended by a new plain function in the learner's file, which
the learner calls. The learner has a GPU, so it is saved by pickles. Three calls later its node dies. Seen:
`ActorDiedError: its checkpoint could not be restored: KeyError: 'clip'`. The weights are gone for good. So it is if
the learner keeps an instance of a new class. Right: it goes on, as an actor that is saved by snapshots does. The
control kills nothing.
"""

from tools.job_projects import *

PARTS = """
    import ray

    @ray.remote(num_gpus=1)
    class Learner:
        def step(self, number):
            assert number != 2
            return number
"""
TRAIN = """
    import os, time
    import ray
    from parts import Learner

    learner = Learner.remote()
    steps = [ray.get(learner.step.remote(number)) for number in range(5)]
    open("$OUT/half", "w").close()
    while not os.path.exists("$OUT/go"):
        time.sleep(0.1)
    print("steps", steps + [ray.get(learner.step.remote(5))])
"""


def main():
    begin(3, 2, "--gpus", 1, parts=PARTS, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("parts.py", "import ray\n", "import ray\n\ndef clip(x):\n    return min(x, 10)\n")
    edit("parts.py", "assert number != 2", "number = clip(number)")
    assert command("resume", "run", "--reload")[0] == 0
    assert until(lambda: os.path.exists(f"{OUT}/half"))
    kill(node_of("actors", "Learner"))
    open(f"{OUT}/go", "w").close()
    reaches("run", "paused", "ended", "failed")
    text = command("logs", "run", "--tail", 5)[1]
    print("the job is", job("run")["state"])
    return "steps [0, 1, 2, 3, 4, 5]" not in text


run(main)
