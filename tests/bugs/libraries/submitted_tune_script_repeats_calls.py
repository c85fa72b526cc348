# Bug O9: fixed.
# It takes a minute or so.
# It needs spare cores.
"""A submitted script charges an account before and after each of two searches. Its node dies in each, so it is started
afresh, and charges again. Each charge should be made once. Needs Ray's libraries."""

from tools.commands import *

SEARCH = """
    import os, sys, time
    import ray
    from ray import tune

    folder = sys.argv[1]

    def objective(config):
        os.makedirs(f"{folder}/begun-{config['round']}", exist_ok=True)
        while not os.path.exists(f"{folder}/go-{config['round']}"):
            time.sleep(0.1)
        return {"score": 1}

    @ray.remote
    class Account:
        total = 0

        def charge(self, amount):
            self.total += amount
            return self.total

    account = Account.options(name="account", namespace="team", lifetime="detached", get_if_exists=True).remote()
    for round in range(2):
        ray.get(account.charge.remote(10))
        settings = tune.RunConfig(storage_path=folder, failure_config=tune.FailureConfig(3))
        results = tune.Tuner(objective, param_space={"round": round}, run_config=settings).fit()
        ray.get(account.charge.remote(results.get_best_result("score", "max").metrics["score"]))
    print("charged", ray.get(account.charge.remote(0)))
"""


def main():
    use_rays_libraries()
    up(4, 1)
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK)
    for round in range(2):
        assert until((WORK / f"begun-{round}").exists, 90), finish(job, 0)
        up(4, 1)
        kill(node_of("actors", "Script"))
        (WORK / f"go-{round}").touch()
    status, out, _ = finish(job, 90)
    print(f"status {status}, {out.splitlines()[-1:]}; expected 0 and charged 22")
    return status != 0 or not out.endswith("charged 22\n")


run(main)
