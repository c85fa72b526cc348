# Bug O1118: fixed.
# It needs spare cores.
# It takes a minute or so.
"""D1, D28, B3, ray-libraries.md: a submitted script is replayed, and Train's `fit` goes on with the run that it had
begun.

The script's process is killed, as for lack of memory, and its node lives. The old controller lives on, starts new
workers, and trains beside the replay's, in one folder. With `num_to_keep` it deletes the checkpoint from which the
other resumes, and the job ends in `FileNotFoundError`. It should end with step 29, having repeated a step or two at
most."""

from tools.ray_libraries import *
from tools.train_run import TRAINING


def main():
    cluster(4)
    job = launch("submit", TRAINING, 30)
    until(lambda: len(lines("steps")) >= 3, job=job)
    if not CONTROL:
        os.kill(int(lines("where")[0].split()[0]), signal.SIGKILL)
    controllers, deadline = 0, time.monotonic() + 150
    while job.poll() is None and time.monotonic() < deadline:
        controllers = max(
            controllers,
            sum("TrainController" in row and "running" in row for row in cli("list", "actors").splitlines()),
        )
        time.sleep(2)
    status = finish(job, 1)
    print(f"status {status}, last step {lines('last')}, {len(lines('steps'))} steps of 30, {controllers} controllers")
    return (status, lines("last")) != (0, ["29"]) or len(lines("steps")) > 34


run(main)
