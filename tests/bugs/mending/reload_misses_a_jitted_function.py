# Bug U7123: fixed.
"""WRONG, with no fault. A job pauses, and its user also edits a loss that has `@jax.jit`. `resume --reload` names
that file and says that the job goes on with its edits. Seen: the actor goes on with the old loss, and nothing says
so. A worker that had not yet called it has the new one, so one job runs both. Right: the new loss, or a refusal that
names the function. The control has no `jit`.
"""

from tools.job_projects import *

MODEL = f"""
    import jax

    {"" if CONTROL else "@jax.jit"}
    def loss(error):
        return 1 * error
"""
TRAIN = """
    import ray
    import model

    @ray.remote
    class Learner:
        def step(self, number):
            assert number != 2
            return float(model.loss(1.0))

    learner = Learner.remote()
    print("losses", [ray.get(learner.step.remote(number)) for number in range(4)])
"""


def main():
    begin(model=MODEL, train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("train.py", "assert number != 2", "pass")
    edit("model.py", "1 * error", "10 * error")
    if command("resume", "run", "--reload")[0]:
        return False
    text = command("wait", "run", show=False)[1]
    print(text.splitlines()[-1], "expected [1.0, 1.0, 10.0, 10.0]")
    return "[1.0, 1.0, 10.0, 10.0]" not in text and "is left out" not in text


run(main)
