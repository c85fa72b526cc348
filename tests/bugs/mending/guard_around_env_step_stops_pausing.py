# Bug U7137: fixed.
"""A broken promise, with no fault. The project has `try: env.step(action)` with `except ValueError`, for
physics that blow up. Its learner also has a method called `step`, which gets a batch. That method raises a
`ValueError`, as NumPy does for a wrong shape. Seen: the call does not pause, and nothing says why. Its error is its
result, so the script's `get` of that ref fails again after each `--reload`. With `except Exception`, `submit` says
that the line "catches any error around a get", and nothing in the job can pause. Right: the call pauses, and goes on
mended. The control calls it `env.advance`.
"""

from tools.job_projects import *

TRAIN = f"""
    import ray

    def safe_step(env, action):
        try:
            return env.{"advance" if CONTROL else "step"}(action)
        except ValueError:
            return env.reset()

    @ray.remote
    def sample():
        return "1.5"

    @ray.remote
    class Learner:
        def step(self):
            return int(ray.get(sample.remote()))

    stepping = Learner.remote().step.remote()
    print("loss", ray.get(stepping))
"""


def main():
    begin(train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("train.py", "return int(", "return float(")
    command("resume", "run", "--reload")
    time.sleep(4)
    reaches("run", "paused", "ended", "failed")
    text = command("logs", "run", show=False)[1]
    print(*(line for line in text.splitlines() if "paused:" in line), sep="\n")
    print("the job is", job("run")["state"])
    return "loss 1.5" not in text


run(main)
