# Bug O1118: fixed.
# It needs spare cores.
# It takes a minute or so.
"""ray-libraries.md: when your program dies "the run ends", and you start it again. B2, B9.

A search's trials report only at their end, as long ones often do. The driver gets SIGTERM. Its trials go on, though
nobody can read their results, and keep every core, so the program that is started again runs nothing for as long as
they last. They should end with their driver."""

from tools.ray_libraries import *

SEARCH = """
    import os, sys, time
    from pathlib import Path
    from ray import tune

    work, seconds = Path(os.environ["WORK"]), int(sys.argv[1])

    def objective(config):
        with open(work / "begun", "a") as file:
            print(config, file=file)
        time.sleep(seconds)
        return {"score": 1}

    (work / "pid").write_text(str(os.getpid()))
    tune.Tuner(objective, tune_config=tune.TuneConfig(num_samples=3),
               run_config=tune.RunConfig(storage_path=str(work / "results"), verbose=0)).fit()
"""


def main():
    cluster(3, 1)
    job = launch("run", SEARCH, 1 if CONTROL else 3600)
    until(lambda: len(lines("begun")) == 3, job=job)
    if not CONTROL:
        os.kill(int(lines("pid")[0]), signal.SIGTERM)
    job.wait(30)
    status = finish(launch("run", SEARCH, 1), 70)
    print(f"the second program: {status}, with {len(lines('begun')) - 3} trials begun")
    return status != 0


run(main)
