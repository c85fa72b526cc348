# Bug O1117: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, D28, D41: a submitted script comes back as it was.

A `tune.Callback` collects each result in a list. The search has ended when the script's node is killed. The script
ends with status 0 and an empty list. It should have both scores."""

from tools.ray_libraries import *

SEARCH = """
    import os, random, time
    from pathlib import Path
    from ray import tune

    work = Path(os.environ["WORK"])

    def objective(config):
        with open(work / "trials", "a") as file:
            print(config, file=file)
        return {"score": random.randrange(10**6)}

    def search(space, callbacks=None, **settings):
        grid = tune.Tuner(objective, param_space=space,
                          tune_config=tune.TuneConfig(num_samples=2, max_concurrent_trials=1, reuse_actors=True,
                                                      metric="score", mode="max", **settings),
                          run_config=tune.RunConfig(name="search", storage_path=str(work / "results"),
                                                    verbose=0, callbacks=callbacks)).fit()
        return sorted(result.metrics["score"] for result in grid)

    class Collect(tune.Callback):
        def on_trial_result(self, iteration, trials, trial, result, **info):
            scores.append(result["score"])

    scores = []
    search({"x": tune.uniform(0, 1)}, [Collect()])
    (work / "before").write_text(str(scores))
    while not (work / "killed").exists():  # The final training.
        time.sleep(0.2)
    (work / "after").write_text(str(scores))
"""


def main():
    cluster()
    job = launch("submit", SEARCH)
    until(lambda: lines("before"), job=job)
    trials = len(lines("trials"))
    kill(node_of("actors", "Script"))
    (WORK / "killed").touch()
    status = finish(job)
    print(f"status {status}; the script had {lines('before')}, and ended with {lines('after')}")
    return (status, lines("after"), len(lines("trials"))) != (0, lines("before"), trials)


run(main)
