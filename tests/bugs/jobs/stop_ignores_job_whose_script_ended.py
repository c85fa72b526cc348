# Bug O7: fixed.
"""A submitted script starts a task, and ends. `upwell stop JOB` says that there is nothing to stop, while the task runs
on. It should end the task. Given the ID of an ordinary result it should still end nothing."""

from tools.commands import *

JOB = """
    import sys, time
    import upwell as ray

    ray.remote(lambda: time.sleep(600)).options(name="left").remote()
    time.sleep(int(sys.argv[1]))
"""


def running():
    return len(json.loads(cli("list", "tasks", "--json")))


def main():
    start()
    own, done = ray.remote(lambda: time.sleep(600)).remote(), ray.put(0)
    job = command("submit", "--dir", DIR, script("job.py", JOB), 600 if CONTROL else 0)[1].strip()
    assert until(lambda: "left" in cli("list", "tasks")) if CONTROL else command("wait", job, "--dir", DIR)[0] == 0
    statuses = [command("stop", it, "--dir", DIR)[0] for it in (done.hex(), job, job)]
    return differs((statuses, running(), ray.wait([own], timeout=0)[0]), ([1, 0, 1], 1, []))


run(main)
