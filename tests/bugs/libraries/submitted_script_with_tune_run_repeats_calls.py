# Bug O9: fixed.
"""A submitted script charges an account, and calls `tune.run` twice. Its node dies in the second. It was started
afresh. The account should be charged once, and the first search run once. Needs Ray's libraries."""

from tools.commands import *

SEARCH = """
    import os, sys, time
    import ray
    from ray import tune

    folder = sys.argv[1]

    def objective(config):
        with open(f"{folder}/{config['search']}", "a") as trials:
            print("begun", file=trials)
        while config["search"] == "second" and not os.path.exists(f"{folder}/go"):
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
    for search in "first", "second":
        tune.run(objective, name=search + " search", config={"search": search}, storage_path=folder, max_failures=3)
    print("charged", ray.get(account.charge.remote(0)))
"""


def main():
    use_rays_libraries()
    up()
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK)
    assert until((WORK / "second").exists, 90), finish(job, 0)
    kill(node_of("actors", "Script"))
    (WORK / "go").touch()
    status, out, _ = finish(job, 90)
    print(f"status {status}, {out.splitlines()[-1:]}, {lines('first')}; expected 0, charged 10 and one trial")
    return status != 0 or not out.endswith("charged 10\n") or lines("first") != ["begun"]


run(main)
