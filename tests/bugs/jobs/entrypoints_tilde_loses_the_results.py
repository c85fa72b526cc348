# Bug O7062: fixed.
"""`submit_job(entrypoint="python train.py --out ~/runs")`, which on Ray a shell expands. No fault. Seen: the job has
SUCCEEDED, and its weights are in a folder named `~` inside its temporary copy of the `working_dir`, which a later
job sweeps away. Right: they are in the home folder, or the job is refused. The control spells the path out.
"""

from tools.lab_software import *

CLIENT = """
    import sys, time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    try:
        entrypoint = f"python train.py --out {sys.argv[1]}/runs"
        job = client.submit_job(entrypoint=entrypoint, runtime_env={"working_dir": "project"})
    except ValueError:
        sys.exit("refused")
    while not (status := client.get_job_status(job)).is_terminal():
        time.sleep(0.2)
    print(status, client.get_job_logs(job))
"""
TRAIN = """
    import pathlib, sys
    (out := pathlib.Path(sys.argv[2])).mkdir(parents=True)
    (out / "weights").write_text("learnt")
    print("saved in", out.absolute())
"""


def main():
    up(1, 2)
    write("project/train.py", TRAIN)
    print(got := as_ray(CLIENT, Path.home() if CONTROL else "~"))
    return got != "refused" and not (Path.home() / "runs/weights").exists()


run(main)
