# Bug O7088: fixed.
"""`submit_job` is given a requirements file with 1,800 hashes, as `uv export` or `pip-compile --generate-hashes` may
write. No fault. Seen: `OSError: [Errno 7] Argument list too long`. `upwell submit --pip` takes the same file. The
control has 100 hashes.
"""

from tools.lab_software import *

CLIENT = """
    import time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    job = client.submit_job(entrypoint="python train.py", runtime_env={"pip": "requirements.txt"})
    while not (status := client.get_job_status(job)).is_terminal():
        time.sleep(0.2)
    print(status, client.get_job_logs(job).strip())
"""


def main():
    up(1, 2)
    hashes = [sha256(wheel("wheels", "legs", "1.0")), *(os.urandom(32).hex() for _ in range(100 if CONTROL else 1800))]
    write(
        "requirements.txt",
        "--no-index\n-f wheels\nlegs==1.0" + "".join(f" \\\n    --hash=sha256:{it}" for it in hashes) + "\n",
    )
    write("train.py", "import legs\nprint(legs.VERSION)\n")
    return differs(as_ray(CLIENT).rpartition("\n")[2][:80], "SUCCEEDED 1.0")


run(main)
