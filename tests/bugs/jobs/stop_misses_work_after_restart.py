# Bug O1113: fixed.
"""A submitted script starts two long tasks and ends. After `upwell down` and `upwell up`, `upwell stop JOB` says
"there is nothing to stop. It has finished", and the tasks run on. It should end them, as it does with no restart."""

from harness import *

JOB = """
import time, upwell
@upwell.remote
def rollout():
    time.sleep(150)
refs = [rollout.remote() for _ in range(2)]
"""


def rollouts(wanted):
    """How many are running, once that is as wanted or ten seconds have passed."""
    end = time.monotonic() + 10
    while True:
        count = sum("rollout" in row["label"] for row in json.loads(cli("list", "tasks", "--json")))
        if count == wanted or time.monotonic() > end:
            return count
        time.sleep(0.2)


def main():
    with tempfile.TemporaryDirectory(dir="/var/tmp") as home:
        os.environ["HOME"] = home
        with open(f"{home}/job.py", "w") as file:
            file.write(JOB)
        up()
        job = cli("submit", f"{home}/job.py").strip()
        cli("wait", job)
        if not CONTROL:
            cli("down")
            up()
        assert rollouts(2) == 2
        subprocess.run([sys.executable, "-m", "upwell", "stop", "--dir", DIR, job], timeout=90)
        left = rollouts(0)
        print(f"{left} of the job's tasks run after `upwell stop`, expected 0")
        return left != 0


run(main)
