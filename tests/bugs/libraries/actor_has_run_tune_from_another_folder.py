# Bug G240: fixed.
"""An actor has run `Tuner.fit`, and Ray is installed outside `site-packages`. Its node died, and so did the actor."""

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


def main():
    use_rays_libraries()
    start(3, 3)
    node, address = another_node(), json.loads(cli("status", "--json"))["address"]
    Path(DIR, "program.py").write_text(PROGRAM)
    program = subprocess.Popen([UPWELL, "run", "--address", address, f"{DIR}/program.py", node, DIR, "tune"])
    assert until(Path(DIR, "ready").exists, 120)
    kill(node)
    Path(DIR, "killed").touch()
    return differs(program.wait(), 0)


run(main)
