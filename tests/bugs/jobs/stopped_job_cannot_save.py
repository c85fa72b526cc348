# Bug O7061: fixed.
"""A script saves its state when it gets SIGTERM, and `stop_job` stops it. No fault. Ray's `stop_job` sends SIGTERM,
and kills 3 s later. No page lists a difference. Seen: neither the handler nor `finally` nor `atexit` runs, so
nothing is saved. `upwell stop` is the same. Right: the file is there. The control sends the script SIGTERM itself.
"""

from tools.lab_software import *

TRAIN = """
    import os, pathlib, signal, sys, time
    folder = pathlib.Path(sys.argv[1])

    def save(*_):
        (folder / "weights").write_text("learnt")
        sys.exit(0)

    signal.signal(signal.SIGTERM, save)
    (folder / "pid").write_text(str(os.getpid()))
    time.sleep(100)
"""
CLIENT = """
    import os, pathlib, signal, sys, time
    from ray.job_submission import JobSubmissionClient

    client, pid = JobSubmissionClient(), pathlib.Path("pid")
    job = client.submit_job(entrypoint=f"python train.py {os.getcwd()}")
    while not (pid.exists() and pid.read_text()):
        time.sleep(0.2)
    os.kill(int(pid.read_text()), signal.SIGTERM) if sys.argv[1] == "True" else client.stop_job(job)
"""


def main():
    up(1, 2)
    write("train.py", TRAIN)
    print(as_ray(CLIENT, CONTROL))
    return differs(wait_until((ROOT / "weights").exists, 10), True)


run(main)
