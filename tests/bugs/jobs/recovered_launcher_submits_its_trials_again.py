# Bug O7073: fixed.
"""A job is a sweep's launcher. It has submitted three trials by `submit_job`, and those calls have returned. Its
machine dies before its next snapshot. It takes one ordinary fault. Seen: the replay submits trials again, mostly
under new names, and they run a second time. In other runs the launcher fails, with "the name is taken" or "this
driver was away" (a guess: a snapshot held the command half way, as in C1708). Right: each trial runs once, as it did
in one run where the script itself ran `upwell submit`. The control kills nothing.
"""

from tools.lab_software import *

LAUNCHER = """
    import time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    for seed in range(3):
        client.submit_job(entrypoint=f"python trial.py {seed}")
    time.sleep(10)
"""


def jobs():
    return [it for it in json.loads(cli("list", "jobs", "--json")) if it.get("owner")]


def main():
    up(3, 1)
    write("trial.py", "print('trained')\n")
    command("submit", "--name", "sweep", write("launcher.py", LAUNCHER))
    assert wait_until(lambda: len(jobs()) == 4, 90)
    assert wait_until(
        lambda: (
            not any("upwell._commands.jobs" in (it.info["cmdline"] or ()) for it in psutil.process_iter(["cmdline"]))
        ),
        30,
    )
    time.sleep(0.5)
    kill(next(it["node"] for it in jobs() if it["name"] == "sweep"))
    status, text = command("wait", "sweep", seconds=120)
    print(text)
    trials = sorted(it["command"].split()[-1] for it in jobs() if it["name"] != "sweep")
    return differs((status, trials), (0, ["0", "1", "2"]))


run(main)
