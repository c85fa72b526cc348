# Bug O9: fixed.
"""A Tune search, with checkpoints and `max_failures`, is given to `upwell submit` so that it outlives its machine.
One node dies, and the job ends with "Upwell cannot replay a run of Tune". It should finish, and find x = 3. Needs
Ray's libraries."""

from tools.commands import *

SEARCH = """
    import sys, tempfile, time
    from pathlib import Path
    from ray import tune

    def objective(config):
        first = 0
        if checkpoint := tune.get_checkpoint():
            with checkpoint.as_directory() as folder:
                first = int(Path(folder, "step").read_text()) + 1
        for step in range(first, 12):
            time.sleep(0.5)
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "step").write_text(str(step))
                loss = (config["x"] - 3) ** 2 + 1 / (step + 1)
                tune.report({"loss": loss}, checkpoint=tune.Checkpoint.from_directory(folder))

    settings = tune.RunConfig(name="search", storage_path=sys.argv[1],
                              failure_config=tune.FailureConfig(max_failures=3))
    results = tune.Tuner(objective, param_space={"x": tune.grid_search([2, 3, 4])}, run_config=settings).fit()
    Path("best").write_text(f"{results.get_best_result('loss', 'min').config}, {results.num_errors} errors")
"""


def main():
    use_rays_libraries()
    up()
    job = launch(UPWELL, "submit", "--dir", DIR, "--wait", script("search.py", SEARCH), WORK / "results")
    assert until(lambda: list(WORK.glob("results/search/*/checkpoint_000003")), 90), finish(job, 0)
    kill(node_of("actors", "Script"))
    status, _, said = finish(job, 120)
    print(*(line for line in said.splitlines() if "Error" in line), sep="\n")
    print(f"status {status}, result {lines('best')}; expected 0 and x = 3")
    return (status, lines("best")) != (0, ["{'x': 3}, 0 errors"])


run(main)
