# Bug O1903: fixed.
# It needs spare cores.
# It takes a minute or so.
"""A submitted script makes two searches, and a `tune.Callback` collects the first one's scores. Its node dies during
the second. It ended with status 0 and an empty list. The script has used a `ThreadPoolExecutor`, and its search space
has a lambda, unless `--plain` is given."""

from tools.ray_libraries import *

SCRIPT = """
    import os, time
    from pathlib import Path
    from ray import tune

    work, scores = Path(os.environ["WORK"]), []

    def objective(config):
        if config["name"] == "second":
            (work / "began").touch()
            while not (work / "killed").exists():
                time.sleep(0.2)
        return {"score": config["x"]}

    class Collect(tune.Callback):
        def on_trial_result(self, iteration, trials, trial, result, **info):
            scores.append(result["score"])

    def search(name, callbacks):
        space = {"name": name, "x": tune.grid_search([1, 2])}
        tune.Tuner(objective, param_space=space,
                   tune_config=tune.TuneConfig(max_concurrent_trials=1, reuse_actors=True),
                   run_config=tune.RunConfig(name=name, storage_path=str(work / "results"), verbose=0,
                                             failure_config=tune.FailureConfig(max_failures=2),
                                             callbacks=callbacks)).fit()

    search("first", [Collect()])
    search("second", None)
    (work / "after").write_text(str(scores))
"""


def main():
    cluster()
    job = launch("submit", SCRIPT)
    until((WORK / "began").exists, job=job)
    kill(node_of("actors", "Script"))
    (WORK / "killed").touch()
    status = finish(job)
    print(f"status {status}; the script ended with {lines('after')}")
    return (status, lines("after")) != (0, ["[1, 2]"])


run(main)
