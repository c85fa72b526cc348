# Bug O7: fixed.
"""`upwell stop JOB` "ends a submitted job and all that it submitted". It says that it has, but four kinds of work go
on: a task whose parent has returned, one that retries on any exception, an actor's method, and the script's
subprocess. All should end."""

from tools.commands import *

JOB = """
    import os, subprocess, sys, time
    import upwell as ray

    def beat(name):
        trace = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while True:
            os.write(trace, b".\\n")
            time.sleep(0.1)

    @ray.remote
    def work(name):
        beat(name)

    @ray.remote
    def plan():
        return [work.remote("grandchild")]

    @ray.remote
    def stubborn():
        while True:
            try:
                beat("retrying")
            except:
                pass

    @ray.remote
    class Trainer:
        def train(self):
            beat("method")

    refs = [work.remote("child")]
    if sys.argv[1] == "all":
        trainer = Trainer.remote()
        refs += [*ray.get(plan.remote()), stubborn.remote(), trainer.train.remote()]
        subprocess.Popen(["sh", "-c", "while echo . >> subprocess; do sleep 0.1; done"])
    ray.get(refs)
"""


def main():
    up()
    kinds = ["child"] if CONTROL else ["child", "grandchild", "retrying", "method", "subprocess"]
    _, job, _ = command("submit", "--dir", DIR, script("job.py", JOB), "one" if CONTROL else "all")
    assert until(lambda: all(map(lines, kinds)))
    status, _, _ = command("stop", job.strip(), "--dir", DIR)

    def running():
        before = [len(lines(kind)) for kind in kinds]
        time.sleep(2)
        return [kind for kind, count in zip(kinds, before) if len(lines(kind)) > count]

    until(lambda: not running(), 20)
    left = running()
    print(f"stop gave status {status}; 20 s later still running: {left}, expected nothing")
    return left or status != 0


run(main)
