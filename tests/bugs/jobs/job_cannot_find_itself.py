# Bug O7086: fixed.
"""A job looks itself up by `get_job_info(ray.get_runtime_context().get_job_id())`, to name its results after its
submission. No fault. On Ray `JobDetails.job_id` is that ID. Seen: "Job ... does not exist". A search of
`list_jobs()` for it finds nothing. The control asks by the job's name.
"""

from tools.lab_software import *

TRAIN = """
    import sys
    import ray
    from ray.job_submission import JobSubmissionClient

    ray.init()
    own = "ppo-3" if sys.argv[1] == "True" else ray.get_runtime_context().get_job_id()
    print(JobSubmissionClient().get_job_info(own).submission_id)
"""


def main():
    up(3, 1)
    return differs(last_line("submit", "--wait", "--name", "ppo-3", write("train.py", TRAIN), CONTROL), "ppo-3")


run(main)
