# Bug U7133: fixed.
"""ERROR, with no fault. A paused job is mended by a new function in a helper module. The learner uses it, and so
does the evaluation task, which the job has not yet called. Seen: the learner goes on. The evaluation fails with
`AttributeError: Can't get attribute 'clip' on <module 'helpers'>`. It does not pause, so that error is its result
for good. With a new module it is `ModuleNotFoundError`. A script that waits in a `get` fails alike on a value of a
new class. Right: the job ends with the mended value. In the control the task has run once before the pause.
"""

from tools.job_projects import *

PARTS = """
    import ray
    from helpers import scale

    @ray.remote
    class Learner:
        def step(self, reward):
            return scale(1 / reward)

    @ray.remote
    def evaluate(reward):
        return scale(1 / reward)
"""
TRAIN = f"""
    import ray
    from parts import Learner, evaluate

    learner = Learner.remote()
    {"ray.get(evaluate.remote(1))" if CONTROL else ""}
    results = [ray.get(learner.step.remote(reward)) for reward in (1, 0)]
    evaluation = evaluate.remote(0)
    print("results", results, ray.get(evaluation))
"""


def settles():
    time.sleep(4)
    return reaches("run", "paused", "ended", "failed")


def main():
    begin(parts=PARTS, train=TRAIN, helpers="def scale(x):\n    return 2 * x\n")
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("helpers.py", "def scale", "def clip(x):\n    return max(x, 0.5)\n\ndef scale")
    edit("parts.py", "import scale", "import clip, scale")
    edit("parts.py", "1 / reward", "1 / clip(reward)")
    command("resume", "run", "--reload")
    settles()
    command("resume", "run")
    settles()
    text = command("logs", "run", "--tail", 6)[1]
    print("the job is", job("run")["state"])
    return "results [2.0, 4.0] 4.0" not in text


run(main)
