# Bug S6300: open.
# Symptom: "got ['running', 'running']"
"""Each of two jobs has one of two GPUs, in an actor that keeps no history, and then waits for the other GPU. Neither
can be parked without loss, so both wait for ever."""

from tools.commands import *

JOB = """
    import os, sys, time, ray

    @ray.remote(num_gpus=1, num_cpus=0, recovery=sys.argv[2])
    class Learner:
        def step(self):
            pass

    ray.get((learner := Learner.remote()).step.remote())
    print("holding")
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    ray.get(ray.remote(num_gpus=1)(lambda: None).remote())
"""


def main():
    up(1, 2, "--gpus", 2)
    path = script("job.py", JOB)
    for name in "elder", "younger":
        cli("submit", "--name", name, path, f"{path}.gate", "replay" if CONTROL else "restart")
        assert until(lambda: "holding" in cli("logs", name))  # noqa: B023
    open(f"{path}.gate", "w").close()

    def states():
        return [job["state"] for job in json.loads(cli("list", "jobs", "--json"))]

    until(lambda: states() == ["ended"] * 2)
    return differs(states(), ["ended"] * 2)


run(main)
