# Bug O1901: fixed.
# It needs spare cores.
# It takes a minute or so.
"""B5, D28, D41: a submitted script comes back as it was.

A run of Train fails, since its data is missing. The script catches `TrainingFailedError`, writes that down, and goes
on. Later its node dies. The replay trained the failed run again, for real, and since the data had come by then it
succeeded: the script's state contradicted what it had written."""

from tools.ray_libraries import *

SCRIPT = """
    import os, time
    from pathlib import Path
    from ray import train
    from ray.train.torch import TorchTrainer

    work = Path(os.environ["WORK"])

    def loop():
        with open(work / "runs", "a") as file:
            print("run", file=file)
        (work / "data").read_text()

    try:
        TorchTrainer(loop, run_config=train.RunConfig(name="today", storage_path=str(work / "results"))).fit()
        model = "today's"
    except train.TrainingFailedError:
        model = "yesterday's"
    (work / "before").write_text(model)
    while not (work / "killed").exists():  # The evaluation.
        time.sleep(0.2)
    (work / "after").write_text(model)
"""


def main():
    cluster()
    job = launch("submit", SCRIPT)
    before = until(lambda: lines("before"), job=job)
    (WORK / "data").touch()
    kill(node_of("actors", "Script"))
    (WORK / "killed").touch()
    status = finish(job)
    print(f"status {status}; the script had {before}, and ended with {lines('after')}; {len(lines('runs'))} runs")
    return (status, lines("after"), lines("runs")) != (0, before, ["run"])


run(main)
