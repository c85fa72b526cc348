# Bug U7132: fixed.
"""ERROR, with no fault. A paused job is mended by a new function in `utils.py`, which `learner.py` imports by `from
utils import clip`. Seen: the command says that the job goes on, and the call raises `NameError: name 'clip' is not
defined`. A second `--reload` is refused, since nothing has been edited. A new constant fails alike, and every other
new line at the top level of that file is dropped with it. Right: the job ends with the mended value. In the control
the module is called `helpers.py`, which comes before `learner.py`.
"""

from tools.job_projects import *

NAME = "helpers" if CONTROL else "utils"
LEARNER = f"""
    import ray
    from {NAME} import scale

    @ray.remote
    class Learner:
        def step(self, reward):
            return scale(1 / reward)
"""
TRAIN = """
    import ray
    from learner import Learner

    learner = Learner.remote()
    print("results", [ray.get(learner.step.remote(reward)) for reward in (1, 0)])
"""


def main():
    begin(learner=LEARNER, train=TRAIN, **{NAME: "def scale(x):\n    return 2 * x\n"})
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit(f"{NAME}.py", "def scale", "def clip(x):\n    return max(x, 0.5)\n\ndef scale")
    edit("learner.py", "import scale", "import clip, scale")
    edit("learner.py", "1 / reward", "1 / clip(reward)")
    command("resume", "run", "--reload")
    time.sleep(3)
    reaches("run", "paused", "ended", "failed")
    text = command("logs", "run", "--tail", 8)[1]
    print("the job is", job("run")["state"])
    return "results [2.0, 4.0]" not in text


run(main)
