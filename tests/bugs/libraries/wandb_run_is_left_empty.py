# Bug F510: fixed.
# It takes a minute or so.
# It needs spare cores.
"""A job logs to Weights & Biases offline, and its node dies. The replay gave the run its old name, so wandb's new
service found the run's file there and wrote nothing. Right: the files that `wandb sync` would send have each step
once. So it is for an actor, for an async one, for one that is old enough for checkpoints, and for a task."""

from harness import *
from tools.pauses import *

import re
from pathlib import Path

STEPS = 40
pause = Pause(DIR)


def begin(runs):
    folders = dict.fromkeys(["WANDB_CACHE_DIR", "WANDB_CONFIG_DIR", "WANDB_DATA_DIR"], str(runs))
    os.environ.update(folders, WANDB_ERROR_REPORTING="false", WANDB_SILENT="true")
    import wandb

    return wandb.init(mode="offline", dir=runs)


class Learner:
    def __init__(self, runs, work_s=0):
        self.run, self.work_s = begin(runs), work_s

    def step(self, number):
        time.sleep(self.work_s)
        self.run.log({"note": f"mark-{number:03}"})

    def finish(self):
        self.run.finish()


class AsyncLearner(Learner):
    async def step(self, number):
        super().step(number)


class OldLearner(Learner):
    def __init__(self, runs):
        super().__init__(runs, 0.2)
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.1"


@ray.remote
def train(runs):
    run = begin(runs)
    for number in range(STEPS):
        run.log({"note": f"mark-{number:03}"})
        if number == STEPS // 2:
            pause()
    run.finish()


def lacks_steps(runs):
    marks = [int(it) for path in Path(runs).rglob("*.wandb") for it in re.findall(rb"mark-(\d{3})", path.read_bytes())]
    # Each is in the history, and then in the summary.
    return differs(runs.name, marks, sorted([*range(STEPS)] * 2))


def main():
    start(5)
    is_wrong = False
    for kind in Learner, AsyncLearner, OldLearner:
        learner = ray.remote(kind).remote(runs := folder(kind.__name__))
        for number in range(STEPS):
            get(learner.step.remote(number), 90)
            if number == STEPS * 3 // 4:
                kill(node_of("actors", kind.__name__))
        get(learner.finish.remote(), 90)
        ray.kill(learner)
        is_wrong |= bool(lacks_steps(runs))
        up(5)
    task = train.remote(runs := folder("task"))
    pause.kill_node()
    get(task, 90)
    return is_wrong or lacks_steps(runs)


run(main)
