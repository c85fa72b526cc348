# Bug U7136: fixed.
"""A broken promise, with no fault. A learner with a GPU trains in one long call, and has `upwell.savepoint()`
in its loop, as in docs/recovery.md. The job is submitted with `--pause-on-error`. Seen: no savepoint is ever taken.
A warning says that it "was reached from outside the method", and the next advises calling `savepoint()`. So a death
or a parking replays the whole training from its first line, on a GPU whose last bits may differ. Right: a few
seconds to replay, as without that flag. The control submits without the flag.
"""

from tools.job_projects import *

TRAIN = """
    import upwell

    @upwell.remote(num_gpus=1)
    class Learner:
        def train(self, steps):
            step = 0
            while step < steps:
                upwell.savepoint()
                sum(range(1_000_000))
                step += 1

    upwell.get(Learner.remote().train.remote(100_000))
"""


def learner():
    return next((row for row in json.loads(cli("list", "actors", "--json")) if row["label"] == "Learner"), {})


def main():
    begin(3, 2, "--gpus", 1, train=TRAIN)
    submit("run", *[] if CONTROL else ["--pause-on-error"])
    is_saved = until(lambda: learner().get("has_savepoint"), 30)
    command("logs", "run")
    print("it has a savepoint:", bool(is_saved), "| seconds to replay:", learner()["replay_us"] // 10**6)
    return not is_saved


run(main)
