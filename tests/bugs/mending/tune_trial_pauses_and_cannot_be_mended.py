# Bug U7135: fixed.
"""ERROR, with no fault. A Tune search is submitted with `--pause-on-error`, and one trial raises. The job pauses,
and offers `--reload`. Seen: the trial's thread has ended, so its `train` raises "Should not have reached here. The
TuneController should not have scheduled another `train`". That becomes the trial's error, in place of the user's
own. Until someone answers, `max_failures` restarts nothing. Right: the trial goes on mended, or the job does not
pause and Tune gets the true error. Needs Ray's libraries. The control lets the error through by `--raise`.
"""

from tools.job_projects import *

SEARCH = """
    from ray import tune

    def objective(config):
        for step in range(4):
            tune.report({"loss": 1 / (step - 2)})

    results = tune.Tuner(objective, run_config=tune.RunConfig(storage_path="$OUT", verbose=0)).fit()
    print("the trial's error:", results[0].error and str(results[0].error).strip().splitlines()[-1][:70])
"""


def main():
    libraries = os.path.join(os.path.dirname(sys.prefix), "build", "ray")
    os.environ.update(PYTHONPATH=f"{libraries}/2.61.0:{libraries}/common", RAY_TMPDIR=OUT)
    begin(train=SEARCH)
    command("submit", "--name", "run", "--pause-on-error", "train.py")
    if reaches("run", "paused", "ended", seconds=120) and job("run")["state"] == "paused":
        edit("train.py", "step - 2", "step + 2")
        command("resume", "run", "--raise" if CONTROL else "--reload")
        time.sleep(5)
        if reaches("run", "paused", "ended") and job("run")["state"] == "paused":
            command("resume", "run", "--raise")
    text = command("wait", "run", show=False)[1]
    print(line := next(it for it in text.splitlines() if it.startswith("the trial's error")))
    return not line.endswith(("None", "division by zero"))


run(main)
