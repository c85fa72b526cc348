# Bug O1118: open.
# Symptom: "got the core is held,"
# It takes a minute or so.
"""A search's driver is killed with all its processes, as when its machine dies. Its trial goes on, though nobody can
read the result, and keeps the only core. It should end."""

from tools.ray_libraries import *

SEARCH = """
    import os, time
    from pathlib import Path
    from ray import tune

    work = Path(os.environ["WORK"])

    def objective(config):
        (work / "begun").write_text("yes")
        time.sleep(3600)

    tune.Tuner(objective, run_config=tune.RunConfig(storage_path=str(work / "results"), verbose=0)).fit()
"""


def main():
    ray.init(cluster(1, 1))
    job = launch("run", SEARCH)
    until(lambda: lines("begun"), job=job)
    driver = psutil.Process(job.pid)
    harness._kill_all([*(() if CONTROL else driver.children(recursive=True)), driver])
    ready, _ = ray.wait([ray.remote(lambda: None).remote()], timeout=20)
    return differs("the core is free" if ready else "the core is held", "the core is free")


run(main)
