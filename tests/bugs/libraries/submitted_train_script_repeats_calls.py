# Bug O9: fixed.
"""A submitted script charges an account, and trains twice. Its node dies in the second run. It was started afresh.
The account should be charged once, and the first run made once. Needs Ray's libraries."""

from tools.commands import *

TRAINING = """
    import os, sys, time
    os.environ["RAY_TRAIN_HEALTH_CHECK_INTERVAL_S"] = "0.1"
    import ray
    from ray import train
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    folder = sys.argv[1]

    def loop(config):
        with open(f"{folder}/{config['run']}", "a") as runs:
            print("begun", file=runs)
        while config["run"] == "second" and not os.path.exists(f"{folder}/go"):
            time.sleep(0.1)

    @ray.remote
    class Account:
        total = 0

        def charge(self, amount):
            self.total += amount
            return self.total

    account = Account.options(name="account", namespace="team", lifetime="detached", get_if_exists=True).remote()
    ray.get(account.charge.remote(10))
    for run in "first", "second":
        settings = train.RunConfig(storage_path=folder, failure_config=train.FailureConfig(3))
        DataParallelTrainer(loop, train_loop_config={"run": run}, run_config=settings).fit()
    print("charged", ray.get(account.charge.remote(0)))
"""


def main():
    use_rays_libraries()
    up()
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("training.py", TRAINING), WORK)
    assert until((WORK / "second").exists, 90), finish(job, 0)
    kill(node_of("actors", "Script"))
    (WORK / "go").touch()
    status, out, _ = finish(job, 90)
    print(f"status {status}, {out.splitlines()[-1:]}, {lines('first')}; expected 0, charged 10 and one run")
    return status != 0 or not out.endswith("charged 10\n") or lines("first") != ["begun"]


run(main)
