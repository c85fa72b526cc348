# Bug O9: fixed.
# It takes a minute or so.
# It needs spare cores.
"""A submitted search, in a namespace of its own, loses its machine four times, each within a minute. That is taken for
a script that keeps crashing, and the job ends. It should finish. Needs Ray's libraries."""

from tools.commands import *

SEARCH = """
    import os, sys, time
    import ray
    from ray import tune

    go = sys.argv[1] + "/go"

    def objective(config):
        while not os.path.exists(go):
            time.sleep(0.1)
        return {"score": 1}

    class Note(tune.Callback):
        def on_trial_start(self, **_info):
            os.makedirs(f"{sys.argv[1]}/life-{ray.get_runtime_context().get_node_id()}-{os.getpid()}", exist_ok=True)

    ray.init(namespace="team")
    settings = tune.RunConfig(storage_path=sys.argv[1], callbacks=[Note()], failure_config=tune.FailureConfig(-1))
    print("score", tune.Tuner(objective, run_config=settings).fit().get_best_result("score", "max").metrics["score"])
"""


def main():
    use_rays_libraries()
    up(4, 1)
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK)
    seen = set()
    for _ in range(4):
        assert until(lambda: set(WORK.glob("life-*")) - seen or job.poll() is not None, 90), finish(job, 0)
        up(4, 1)
        (life,) = set(WORK.glob("life-*")) - seen
        seen.add(life)
        kill(life.name.split("-")[1])
        if CONTROL:
            break
    (WORK / "go").touch()
    status, out, said = finish(job, 90)
    print(*(line for line in said.splitlines() if "Error" in line), f"status {status}, expected 0", sep="\n")
    return status != 0 or not out.endswith("score 1\n")


run(main)
