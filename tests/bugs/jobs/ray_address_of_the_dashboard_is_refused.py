# Bug O7087: fixed.
"""A launcher has `RAY_ADDRESS=http://127.0.0.1:8265`, as Ray's guide to jobs advises, and makes a
`JobSubmissionClient()`. No fault. Seen: `ConnectionError`, "is not a cluster's address", even if the client is given
that URL too. The control has no such variable.
"""

from tools.lab_software import *

CLIENT = """
    from ray.job_submission import JobSubmissionClient

    print(JobSubmissionClient("http://127.0.0.1:8265").list_jobs())
"""


def main():
    up(1, 2)
    (ROOT / "home/.upwell").mkdir(exist_ok=True)
    (ROOT / "home/.upwell/cluster").symlink_to(DIR)
    os.environ.update({} if CONTROL else {"RAY_ADDRESS": "http://127.0.0.1:8265"})
    return differs(said(UPWELL, "run", write("launcher.py", CLIENT)), "[]")


run(main)
