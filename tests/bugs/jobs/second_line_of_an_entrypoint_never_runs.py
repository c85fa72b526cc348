# Bug O7067: fixed.
"""`submit_job` is given an entrypoint of two lines, as from a block of YAML: one trains, and the next evaluates. No
fault. Seen: the second line becomes the first script's arguments. Right: both run, or it is refused.
"""

from tools.lab_software import *

CLIENT = """
    import sys, time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    try:
        job = client.submit_job(entrypoint=sys.argv[1], runtime_env={"working_dir": "project"})
    except ValueError:
        sys.exit("refused")
    while not (status := client.get_job_status(job)).is_terminal():
        time.sleep(0.2)
    print(status, *client.get_job_logs(job).split())
"""


def main():
    up(1, 2)
    write("project/train.py", "print('trained')\n")
    write("project/evaluate.py", "print('evaluated')\n")
    print(got := as_ray(CLIENT, ("; " if CONTROL else "\n").join(["python train.py", "python evaluate.py"])))
    return got not in ("refused", "SUCCEEDED trained evaluated")


run(main)
