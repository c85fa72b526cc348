# Bug O1117: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, D28, D31: a submitted script outlives its machine, and its answers are right.

A submitted script runs a grid search to its end, pairs the results with its list of rates (Tune gives them in the
grid's order), and goes on to its final training. Then its node is killed. The replay gets the same results in
another order, so the script ends with status 0, and writes scores against the wrong rates. Of two trials that tie,
`get_best_result` now gives the other one, too."""

from tools.ray_libraries import *

SEARCH = """
    import os, time
    from pathlib import Path
    from ray import tune

    work, rates = Path(os.environ["WORK"]), [1, 2, 3, 4]

    def objective(config):
        return {"accuracy": min(config["rate"], 3) * 30}

    grid = tune.Tuner(objective, param_space={"rate": tune.grid_search(rates)},
                      tune_config=tune.TuneConfig(max_concurrent_trials=1, reuse_actors=True),
                      run_config=tune.RunConfig(name="search", storage_path=str(work / "results"), verbose=0)).fit()
    scores = {rate: result.metrics["accuracy"] for rate, result in zip(rates, grid)}
    summary = f"{scores}, best {grid.get_best_result('accuracy', 'max').config}"
    (work / "before").write_text(summary)
    while not (work / "killed").exists():  # The final training.
        time.sleep(0.2)
    (work / "after").write_text(summary)
"""


def main():
    cluster()
    job = launch("submit", SEARCH)
    until(lambda: lines("before"), job=job)
    kill(node_of("actors", "Script"))
    (WORK / "killed").touch()
    status = finish(job)
    print(f"status {status}; the script had {lines('before')}, and ended with {lines('after')}")
    return (status, lines("after")) != (0, lines("before"))


run(main)
