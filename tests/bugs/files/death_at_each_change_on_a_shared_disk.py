# Bug F1500: fixed.
"""Tasks move, copy, rotate and commit, and each is killed at another system call. Their files stay where they were.
Right: each ends as it would in plain Python."""

from harness import *
from tools.sweeping import sweep


def kill_the_stopped():
    def stopped():
        return [it for it in psutil.process_iter(["status"]) if it.info["status"] == psutil.STATUS_STOPPED]

    assert until(lambda: len(stopped()) >= len(list(Path(DIR, "stops").glob("*-*"))))
    for process in stopped():
        process.resume() if CONTROL else process.kill()


def main():
    start()
    for root in (roots := [f"{DIR}/{name}" for name in ("here", "there", "stops")]):
        os.mkdir(root)
    subprocess.run(["mount", "-t", "tmpfs", "there", roots[1]], check=True)
    return sweep(roots, kill_the_stopped)


run(main)
