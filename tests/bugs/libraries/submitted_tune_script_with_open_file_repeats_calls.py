# Bug O9: fixed.
"""A submitted script charges an account, and runs a search while it has files open for writing. Its node dies then. It
was started afresh, and charged again. The account should be charged once. Needs Ray's libraries."""

from tools.commands import *

SEARCH = """
    import os, sys, time
    import ray
    from ray import tune

    folder = sys.argv[1]

    def objective(config):
        os.makedirs(f"{folder}/begun", exist_ok=True)
        while not os.path.exists(f"{folder}/go"):
            time.sleep(0.1)
        return {"score": 1}

    @ray.remote
    class Account:
        total = 0

        def charge(self, amount):
            self.total += amount
            return self.total

    account = Account.options(name="account", namespace="team", lifetime="detached", get_if_exists=True).remote()
    ray.get(account.charge.remote(10))
    settings = tune.RunConfig(storage_path=folder, failure_config=tune.FailureConfig(3))
    open(f"{folder}/notes.txt", "w").close()
    with open(f"{folder}/report.txt", "w") as report, open(f"{folder}/notes.txt", "r+"):
        print(tune.Tuner(objective, run_config=settings).fit(), file=report)
    print("charged", ray.get(account.charge.remote(0)))
"""


def main():
    use_rays_libraries()
    up()
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK)
    assert until((WORK / "begun").exists, 90), finish(job, 0)
    kill(node_of("actors", "Script"))
    (WORK / "go").touch()
    status, out, _ = finish(job, 90)
    print(f"status {status}, {out.splitlines()[-1:]}; expected 0 and charged 10")
    return status != 0 or not out.endswith("charged 10\n")


run(main)
