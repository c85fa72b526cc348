# Bug X7054: fixed.
"""SECURITY. No fault. A program calls `JobSubmissionClient.submit_job` with a `runtime_env` whose `env_vars` hold an
API key, as is usual on Ray. Another user of the machine, who has no key, reads that value in the list of processes.
It should not be there: on Ray it goes in the body of a request. With `--control` the job is submitted by `upwell
submit --env NAME`, which keeps the value off command lines.
"""

import contextlib
import multiprocessing

from tools.operators_cluster import *

SECRET = os.urandom(20).hex()
CLIENT = """
import os
from ray.job_submission import JobSubmissionClient
JobSubmissionClient(os.environ["UPWELL_ADDRESS"]).submit_job(
    entrypoint="python job.py", runtime_env={"env_vars": {"WANDB_API_KEY": os.environ["WANDB_API_KEY"]}})
"""


def watch(answer):
    """As `ps` does, twenty times a second."""
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    for _ in range(1200):
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as file:
                if SECRET.encode() in (line := file.read()):
                    return answer.send(line.replace(b"\0", b" ").decode())
        time.sleep(0.05)


def main():
    cluster, (answers, answer) = Cluster().up(), multiprocessing.Pipe(duplex=False)
    write("job.py", "import os\nassert len(os.environ['WANDB_API_KEY']) == 40")
    multiprocessing.get_context("fork").Process(target=watch, args=(answer,), daemon=True).start()
    variables = os.environ | {"WANDB_API_KEY": SECRET, "UPWELL_ADDRESS": cluster.address}
    words = ["submit", "--env", "WANDB_API_KEY", "job.py"] if CONTROL else ["run", write("client.py", CLIENT)]
    status, said = finish(launch(UPWELL, *words, env=variables))
    assert status == 0, said
    assert until(lambda: any(row["state"] == "ended" and row.get("owner") for row in cluster.listed("jobs")))
    seen = answers.poll(1) and answers.recv()
    print(f"another user has seen: {seen and seen.partition('submit')[2]}")
    return seen


run(main)
