# Bug O1900: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, D7, D28: a submitted script gets the same random numbers after a death.

The script seeds `random` and NumPy, runs a grid search, which draws nothing, and then splits its data by a
permutation. Its node dies during the search. It should make the split that its seed gives in every other run."""

import numpy as np
from tools.ray_libraries import *

SEARCH = """
    import os, random, sys, time
    from pathlib import Path
    import numpy as np
    from ray import tune

    work, name = Path(os.environ["WORK"]), sys.argv[1]

    def objective(config):
        (work / f"began-{name}").touch()
        while not (work / f"go-{name}").exists():
            time.sleep(0.2)
        return {"score": config["x"]}

    random.seed(0)
    np.random.seed(0)
    tune.Tuner(objective, param_space={"x": tune.grid_search([1, 2])},
               run_config=tune.RunConfig(name=name, storage_path=str(work / "results"), verbose=0)).fit()
    (work / name).write_text(str(np.random.permutation(10).tolist()))
"""


def main():
    cluster()
    job = launch("submit", SEARCH, "second")
    until(lambda: (WORK / "began-second").exists() and list(WORK.glob("results/second/experiment_state*")), job=job)
    kill(node_of("actors", "Script"))
    (WORK / "go-second").touch()
    status = finish(job)
    seeded = [str(np.random.RandomState(0).permutation(10).tolist())]
    print(f"status {status}; the split is {lines('second')}, and its seed gives {seeded}")
    return (status, lines("second")) != (0, seeded)


run(main)
