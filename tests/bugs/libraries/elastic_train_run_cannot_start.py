# Bug G1121: fixed.
# It takes a minute or so.
"""A run of Train asks for one to four workers, on a cluster that has room for two. It failed with a `TypeError`. It
should run with two."""

from tools.ray_libraries import *

TRAINING = """
    import os
    from pathlib import Path
    from ray import train
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    work = Path(os.environ["WORK"])

    def loop():
        with open(work / "sizes", "a") as file:
            print(train.get_context().get_world_size(), file=file)

    DataParallelTrainer(loop, scaling_config=train.ScalingConfig(num_workers=(1, 4)),
                        run_config=train.RunConfig(storage_path=str(work / "results"))).fit()
"""


def main():
    cluster(1, 2)
    return differs((finish(launch("run", TRAINING)), lines("sizes")), (0, ["2", "2"]))


run(main)
