# Bug O7612: fixed.
"""ERROR. One ordinary fault: a node dies. A job submits a trial by `JobSubmissionClient`, and its node dies just as
the trial's name has been claimed. The recovered launcher is told that the name is taken, by its own lost attempt,
and fails. Right: the trial runs once. It is a race, which a long script widens. The control kills nothing.
"""

from tools.job_listings import *
from upwell._native import listing

SCRIPT = """
import sys
from ray.job_submission import JobSubmissionClient
JobSubmissionClient().submit_job(entrypoint=f"python {sys.argv[2]}", submission_id=sys.argv[1])
"""


def main():
    for attempt in range(6):
        address, trial = up(4, 2), f"trial{attempt}"
        path = write("trial.py", "print('tried')\n# " + os.urandom(2 << 20).hex())
        submit(name := f"sweep{attempt}", SCRIPT, arguments=[trial, path])
        processes = family(until(lambda: job(name).get("node")))
        actors = lambda: {row["id"] for row in json.loads(listing(address, "actors"))["rows"]}
        before, end = actors(), time.monotonic() + 15
        while not actors() - before and time.monotonic() < end:
            processes = processes[:1] + processes[0].children(recursive=True)
        harness._kill_all([] if CONTROL else reversed(processes))
        done = command("wait", name)
        print(done.returncode, done.stderr[-130:].strip())
        if done.returncode:
            print("listed:", job(trial).get("state"), "| delete:", command("delete", trial).stderr.strip())
            began = time.monotonic()
            while (status := command("submit", "--name", trial, path).returncode) and time.monotonic() < began + 45:
                pass
            print("still taken" if status else "free", "after", round(time.monotonic() - began), "s")
            return True
    return False


run(main)
