# Bug O1117: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, D28, ray-libraries.md: a submitted script's search "goes on with the run that it had begun", as after
`Tuner.restore`.

An unseeded random search of 10 samples loses its script's node halfway. It ends with status 0 and 10 results, but
the later trials have exactly the configurations of the earlier ones, so up to half of the search is never made. All
10 should differ."""

from tools.ray_libraries import *

SEARCH = """
    import os, time
    from pathlib import Path
    from ray import tune

    work = Path(os.environ["WORK"])

    def objective(config):
        time.sleep(3)
        with open(work / "trials", "a") as file:
            print(config, file=file)
        return {"loss": config["rate"]}

    grid = tune.Tuner(objective, param_space={"rate": tune.uniform(0, 1)},
                      tune_config=tune.TuneConfig(num_samples=10, max_concurrent_trials=1, reuse_actors=True),
                      run_config=tune.RunConfig(storage_path=str(work / "results"), verbose=0)).fit()
    (work / "rates").write_text(os.linesep.join(sorted(f"{result.config['rate']:.8f}" for result in grid)))
"""


def main():
    cluster()
    job = launch("submit", SEARCH)
    until(lambda: len(lines("trials")) >= 6, job=job)
    kill(node_of("actors", "Script"))
    status, rates = finish(job), lines("rates")
    print(f"status {status}, {len(set(rates))} different rates of 10: {rates}")
    return (status, len(set(rates))) != (0, 10)


run(main)
