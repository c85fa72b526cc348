# Bug G240: fixed.
# It needs spare cores.
"""An actor has run `Tuner.fit`, or Dask on Ray, and has replied. Its node dies. Its replay differed, so it died too."""

from tools.placement import *

PROGRAM = """
import os, sys, time, ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

@ray.remote(num_cpus=0)
class Runner:
    count = 0

    def tune(self, folder):
        from ray import tune

        def trial(_):
            tune.report({"loss": 0})

        tune.Tuner(trial, run_config=tune.RunConfig(storage_path=folder, verbose=0)).fit()
        self.count += 1

    def dask(self, *_):
        import dask.array
        from ray.util.dask import ray_dask_get

        dask.array.ones(100, chunks=10).sum().compute(scheduler=ray_dask_get)
        self.count += 1

    def read(self):
        return self.count

node, folder, *methods = sys.argv[1:]
there = NodeAffinitySchedulingStrategy(node, soft=True)
runners = [Runner.options(scheduling_strategy=there).remote() for _ in methods]
ray.get([getattr(runner, name).remote(folder) for runner, name in zip(runners, methods)])
open(f"{folder}/ready", "w").close()
while not os.path.exists(f"{folder}/killed"):
    time.sleep(0.1)
assert ray.get([runner.read.remote() for runner in runners], timeout=90) == [1] * len(runners)
"""


def status_after_a_death(links):
    use_rays_libraries()
    folders = os.environ["PYTHONPATH"].split(os.pathsep)
    for place, folder in enumerate(folders[:2]):  # Only so do they count as libraries, and not as the user's own code.
        (link := Path(links, str(place), "site-packages")).parent.mkdir()
        link.symlink_to(folder)
        folders[place] = str(link)
    os.environ["PYTHONPATH"] = os.pathsep.join(folders)
    start(3, 3)
    node, address = another_node(), json.loads(cli("status", "--json"))["address"]
    Path(DIR, "program.py").write_text(PROGRAM)
    program = subprocess.Popen([UPWELL, "run", "--address", address, f"{DIR}/program.py", node, DIR, "tune", "dask"])
    assert until(Path(DIR, "ready").exists, 120)
    kill(node)
    Path(DIR, "killed").touch()
    return program.wait()


def main():
    with tempfile.TemporaryDirectory() as links:
        return differs(status_after_a_death(links), 0)


run(main)
