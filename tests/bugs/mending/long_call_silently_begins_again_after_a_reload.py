# Bug U7129: fixed.
"""TWICE, with no fault. The learner trains in one long call. An evaluation task pauses the job, and is mended by
`--reload`. Much later the learner raises for another reason, here a loss that is once not finite. Seen: the job does
not pause, and nothing is printed. The call begins again from its first line, so all its updates are applied and
logged twice. The job ends with status 0. Right: the job pauses at that error, as it does if there has been no
reload. In the control the evaluation has no bug, so nothing is reloaded.
"""

from tools.job_projects import *

PARTS = """
    import os, time
    import ray

    @ray.remote
    class Learner:
        updates = 0

        def train(self, steps):
            for step in range(steps):
                while step == 5 and not os.path.exists("$OUT/later"):
                    time.sleep(0.1)
                self.updates += 1
                assert self.updates != 8, "the loss is not finite"
                with open("$OUT/steps", "a") as file:
                    print(step, file=file)
            return self.updates
"""
EVALUATION = f"""
    import ray

    @ray.remote
    def evaluate():
        return 1 / {int(CONTROL)}
"""
TRAIN = """
    import os, time
    import ray
    from evaluation import evaluate
    from parts import Learner

    training = Learner.remote().train.remote(10)
    while not os.path.exists("$OUT/steps"):
        time.sleep(0.1)
    ray.get(evaluate.remote())
    open("$OUT/later", "w").close()
    print("updates:", ray.get(training))
"""


def main():
    begin(parts=PARTS, evaluation=EVALUATION, train=TRAIN)
    submit("run", "--pause-on-error")
    if not CONTROL:
        assert reaches("run", "paused")
        edit("evaluation.py", "1 / 0", "1 / 1")
        assert command("resume", "run", "--reload")[0] == 0
    assert until(lambda: os.path.exists(f"{OUT}/later"))
    reaches("run", "paused", "ended", "failed")
    is_told = "not finite" in command("logs", "run", show=False)[1]
    print("the job is", job("run")["state"], "| the error was shown:", is_told, "| steps:", *lines("steps"))
    return len(set(lines("steps"))) < len(lines("steps"))


run(main)
