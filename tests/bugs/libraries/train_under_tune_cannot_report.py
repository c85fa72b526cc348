# Bug G1121: fixed.
# It needs spare cores.
# It takes a minute or so.
"""D31, ray-libraries.md: Tune and Train run unchanged. No fault.

A trial runs a trainer with `TuneReportCallback`, which is how Train's results get to Tune. Every trial fails with
"The actor class '_QueueActor' has no method 'get'". The control reports from the trial itself."""

from tools.ray_libraries import *

SEARCH = """
    import os, sys
    from pathlib import Path
    from ray import train, tune
    from ray.train.torch import TorchTrainer
    from ray.tune.integration.ray_train import TuneReportCallback

    work, is_control = Path(os.environ["WORK"]), sys.argv[1] == "True"

    def trial(config):
        settings = train.RunConfig(name="run", storage_path=str(work / "results"),
                                   callbacks=[] if is_control else [TuneReportCallback()])
        TorchTrainer(lambda: train.report({"loss": 7}),
                     scaling_config=train.ScalingConfig(num_workers=1), run_config=settings).fit()
        if is_control:
            tune.report({"loss": 7})

    grid = tune.Tuner(trial, run_config=tune.RunConfig(storage_path=str(work / "results"), verbose=0)).fit()
    (work / "out").write_text(f"{grid[0].metrics.get('loss')} {[str(error).splitlines()[-1] for error in grid.errors]}")
"""


def main():
    cluster()
    status = finish(launch("run", SEARCH, CONTROL), 150)
    print(f"status {status}, loss and errors {lines('out')}")
    return (status, lines("out")) != (0, ["7 []"])


run(main)
