# Bug O1615: fixed.
# It takes a minute or so.
# It needs spare cores.
"""A submitted script charges an account, and writes a compressed report before, during and after a search. It loses its
process in the search, after it, and after closing the report. That should be whole, and the account charged once. Needs
Ray's libraries."""

import gzip

from tools.commands import *

SEARCH = """
    import ctypes, gzip, os, sys
    import ray
    from ray import tune

    folder = sys.argv[1]

    def crash_once(name):
        if ctypes.CDLL(None).mkdir(f"{folder}/{name}".encode(), 0o700) == 0:
            os.kill(os.getpid(), 9)

    def note(text):
        print(text, file=sys.report, flush=True)

    class Notes(tune.Callback):
        def setup(self, **_info):
            if not os.path.exists(f"{folder}/in"):
                note(f"search {os.urandom(2000).hex()}")
            note(f"search {os.urandom(20).hex()}")

        def on_trial_result(self, **_info):
            crash_once("in")

    @ray.remote
    class Account:
        total = 0

        def charge(self, amount):
            self.total += amount
            return self.total

    account = Account.options(name="account", namespace="team", lifetime="detached", get_if_exists=True).remote()
    ray.get(account.charge.remote(10))
    settings = tune.RunConfig(storage_path=folder, callbacks=[Notes()], failure_config=tune.FailureConfig(3))
    with gzip.open(f"{folder}/report.gz", "wt") as sys.report:  # Tune could not pickle a global.
        note("before")
        tune.Tuner(lambda config: {"score": 1}, run_config=settings).fit()
        note("after")
        ray.get(account.charge.remote(0))
        crash_once("after")
        note("last")
    ray.get(account.charge.remote(0))
    crash_once("closed")
    print("charged", ray.get(account.charge.remote(0)))
"""


def main():
    use_rays_libraries()
    up()
    status, out, err = command("submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK, timeout=150)
    if status != 0:
        print(err[-3000:])
    report = [line.split()[0] for line in gzip.decompress((WORK / "report.gz").read_bytes()).decode().splitlines()]
    return differs((status, out.splitlines()[-1:], report), (0, ["charged 10"], ["before", "search", "after", "last"]))


run(main)
