# Bug O7: fixed.
"""A task of a submitted job queues 20,000 more, which wait for a machine, and returns. `upwell stop JOB` sees only the
near end of that queue, and says that it has stopped the job. The rest run when the machine comes. None should."""

from tools.commands import *

JOB = """
    import os, time
    import upwell as ray

    @ray.remote(resources={"special": 1})
    def work():
        os.makedirs("ran", exist_ok=True)

    @ray.remote
    def plan():
        with ray.batch():
            return [work.remote() for _ in range(20_000)]

    refs = ray.get(plan.remote())
    os.mkdir("queued")
    ray.get(refs)
"""


def main():
    address = up(1)
    _, job, _ = command("submit", "--dir", DIR, script("job.py", JOB))
    assert until((WORK / "queued").exists, 60)
    status, _, _ = command("stop", job.strip(), "--dir", DIR, timeout=120)
    flags = "--dir", WORK / "node", "--listen", "127.0.0.1:9000", "--cpus", 1, "--store-bytes", 200 << 20
    launch(UPWELL, "node", "--join", address, "--resources", '{"special": 1}', *flags)
    ray.init(address)
    get(ray.remote(resources={"special": 1})(lambda: 1).remote())
    has_run = until((WORK / "ran").exists, 3)
    print(f"stop gave status {status}, and a task ran afterwards: {has_run}")
    return status != 0 or has_run


run(main)
