# Bug O7085: fixed.
"""A job is a sweep's launcher: it submits another by `JobSubmissionClient()`, and waits for it. The cluster has one
node. No fault. Seen: `submit_job` raises "invalid value 'auto' for '--address'". `get_job_info` says that the job
itself does not exist. The control has three nodes.
"""

from tools.lab_software import *

LAUNCHER = """
    import time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    job = client.submit_job(entrypoint="python trial.py")
    while not (status := client.get_job_status(job)).is_terminal():
        time.sleep(0.2)
    print(status, len(client.list_jobs()))
"""


def main():
    up(3 if CONTROL else 1, 1)
    write("trial.py", "print('trained')\n")
    return differs(last_line("submit", "--wait", write("launcher.py", LAUNCHER)), "SUCCEEDED 2")


run(main)
